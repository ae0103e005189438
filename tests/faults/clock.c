// Preloaded, this moves a process's time of day by the seconds held in the file $CLOCK_OFFSET_FILE,
// as an operator or NTP would. Monotonic time is left alone. (Debian's libfaketime would do, but
// it makes Python's time.sleep fail unless monotonic time jumps too.)
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdarg.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <unistd.h>

#define REAL(name) ({ static typeof(name) *real; real ? real : (real = dlsym(RTLD_NEXT, #name)); })

static const long no_offset;
static const volatile long *offset = &no_offset;

__attribute__((constructor)) static void map_offset(void) {
    int file = open(getenv("CLOCK_OFFSET_FILE"), O_RDONLY);
    offset = mmap(NULL, sizeof *offset, PROT_READ, MAP_SHARED, file, 0);
    close(file);
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    int status = REAL(clock_gettime)(clock, now);
    if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) now->tv_sec += *offset;
    return status;
}

int gettimeofday(struct timeval *now, void *zone) {
    int status = REAL(gettimeofday)(now, zone);
    now->tv_sec += *offset;
    return status;
}

time_t time(time_t *out) {
    time_t now = REAL(time)(NULL) + *offset;
    return out ? *out = now : now;
}

// The kernel knows nothing of the offset, so a deadline given as a time of day must lose it again.
// No monotonic deadline is as large as a time of day.
static struct timespec true_deadline(const struct timespec *deadline) {
    struct timespec moved = *deadline;
    if (moved.tv_sec > 1000000000L && moved.tv_sec < 1L << 40) moved.tv_sec -= *offset;
    return moved;
}

int pthread_cond_timedwait(pthread_cond_t *cond, pthread_mutex_t *mutex, const struct timespec *deadline) {
    struct timespec moved = true_deadline(deadline);
    return REAL(pthread_cond_timedwait)(cond, mutex, &moved);
}

int sem_timedwait(sem_t *semaphore, const struct timespec *deadline) {
    struct timespec moved = true_deadline(deadline);
    return REAL(sem_timedwait)(semaphore, &moved);
}

long syscall(long number, ...) {
    long a[6];
    va_list arguments;
    va_start(arguments, number);
    for (int i = 0; i < 6; i++) a[i] = va_arg(arguments, long);
    va_end(arguments);
    struct timespec moved;
    if (number == SYS_futex && (a[1] & FUTEX_CLOCK_REALTIME) && a[3]) {
        moved = true_deadline((struct timespec *)a[3]);
        a[3] = (long)&moved;
    }
    return REAL(syscall)(number, a[0], a[1], a[2], a[3], a[4], a[5]);
}
