#!/bin/sh -eu
# What users ran before there was `kestrel night`. A test shows that it still works, and that the command takes over from it.
export KESTREL_CLUSTER=/etc/kestrel/cluster.toml
today=$(date +%F)
tomorrow=$(date -u +%F -d "$today 1 day")
day=${1:-$today}
ago() { date -u +%F -d "${2:-$day} $1 days ago"; }
refuse() { echo "nightly: $1" >&2; exit 3; }
# Every command is safe to repeat. 7 and 8 are the codes for which that may help, and 9 while the nodes free their disks.
# The pauses add up to five minutes, by when a damaged member of etcd has been replaced.
retry() { for pause in 30 90 180 0; do "$@" && return; code=$?; case $code in 7 | 8 | 9) ;; *) break ;; esac; sleep $pause; done; exit $code; }
send() { retry kestrel ingest cards "/feeds/$1" --batch "$1" --keep card_id,amount --if-changed --reject-to "/reports/$1.rejects.csv" --max-rejects 100; }
digest() { read_batches; echo "$batches" | awk -F'"' -v name="$1" '/^    "/ { of[$2] = $4 } /^  }/ && of["name"] == name { print of["digest"] }'; }
# A feed that is refused as a replay gets a note of its original, so that those rows stay out once that has expired.
ingest() {
  { said=$(send "$1" 2>&1 >&3) && code=0 || code=$?; } 3>&1
  [ -z "$said" ] || printf '%s\n' "$said" >&2
  note=/reports/.$1.replay
  original=$(printf '%s\n' "$said" | sed -n 's/.* are already batch \([^ ]*\) of dataset .*/\1/p')
  if [ $code = 4 ] && [ -n "$original" ] && rows=$(digest "$original"); then echo "$original $rows" >"$note"; fi
  [ $code = 0 ] || exit $code
  [ -s "$note" ] || return 0
  read -r original rows <"$note"
  now=$(digest "$1") || exit
  if [ "$original" \< "$first" ] && [ -n "$now" ] && [ "$now" = "$rows" ]; then
    retry kestrel drop cards "$1"
    echo "nightly: /feeds/$1 repeats $original; deliver its own feed, or remove $note to take this one" >&2
    exit 4
  fi
  [ -z "$now" ] || rm "$note"
}
ask() { retry kestrel "$@" "$day" --by card_id --exclude card_id=@/etc/kestrel/frozen.csv; }
# A line for each batch: its name, its folder and, if they are a job's, a digest of the rows that it left out as repeats.
lines() { echo "$batches" | awk -F'"' '/^    "/ { of[$2] = $4 } /^  }/ { print of["name"], of["folder"], of["left_out_digest"] }'; }
read_batches() { batches=$(retry kestrel batches cards --json 2>&1) || [ $? = 5 ] || { echo "$batches" >&2; exit 7; }; }
has_batch() { case $batches in *"\"name\": \"$1"*) ;; *) false ;; esac; }
# Each list has a note of those lines. It is begun first, so that a list without a note is one of an earlier script.
# A list is never overwritten: `ln` gives the finished draft the first free name, unless the newest list is the same.
list() {
  touch "/reports/.$1.listed"
  drafts=$(mktemp -d /reports/.draft.XXXXXX)
  trap 'rm -rf "$drafts"' EXIT
  ask outliers --batch "$1*" --top 5000 --output "$drafts/list"
  sync "$drafts/list"
  newest=/dev/null name=/reports/$1.csv count=0
  while [ -e "$name" ] || ! { cmp -s "$drafts/list" "$newest" || ln -T "$drafts/list" "$name"; }; do
    [ -e "$name" ] || refuse "cannot make $name"
    newest=$name name=/reports/$1.late-$((count += 1)).csv
    [ $count != 1 ] || name=/reports/$1.late.csv
  done
  rm -r "$drafts"
  sync /reports/
  lines >"/reports/.$1.listed"
}
needs_list() { [ ! -e "/reports/$1.csv" ] || has_gained "$1"; }
# The rows of each day, fewest first, less any that the job left out as repeats.
sizes() {
  echo "$batches" | awk -F'"' '!/^    "/ { next } $2 == "name" { day = substr($4, 1, 10) }
    $2 == "points" { rows[day] += substr($3, 2) } $2 == "left_out" { rows[day] -= substr($3, 2) }
    END { for (day in rows) if (rows[day] > 0 && day ~ /^[0-9][0-9][0-9][0-9]-[0-9][0-9]-[0-9][0-9]$/) printf "%.0f %s\n", rows[day], day }' | sort -n
}
# A day is short if it has no rows, or under a quarter of those of the median day among the others.
is_short() {
  [ ! -e "/reports/$1.allow-short" ] || return 1
  sizes | awk -v day="$1" '$2 == day { own = $1; next } { others[++n] = $1 } END { exit own > 0 && 4 * own >= others[int(n / 2) + 1] }' || return 1
  echo "nightly: $1 has no new rows, or far fewer than usual; mend /feeds/$1, or allow it with: touch /reports/$1.allow-short" >&2
}
# A day gains rows by a new batch, or when one whose rows it repeated goes before its time.
has_gained() {
  lines | awk -v day="$1" -v first="$first" -v note="/reports/.$1.listed" '
    { live[$2] } index($1, day) == 1 { now[$2] = $3 }
    END {
      while ((getline <note) > 0) {
        noted[$2] = $3
        date = /^[0-9][0-9][0-9][0-9]-[0-9][0-9]-[0-9][0-9]/ ? substr($1, 1, 10) : first
        if (!($2 in live) && date >= first && date <= day) dropped = 1
      }
      for (folder in now) if (!(folder in noted) || (dropped && noted[folder] != "none" && noted[folder] "" != now[folder])) exit 0
      exit 1
    }'
}

# A wrong day is refused before anything changes. `latest` is the latest night that has begun.
[ "$(ago 0)" = "$day" ] || refuse "$day is no date; write it as $today"
[ ! "$day" \> "$tomorrow" ] || refuse "$day has not come yet"
jobs=$(retry kestrel jobs)
nights=$(echo "$jobs" | awk '$1 ~ /^[0-9][0-9][0-9][0-9]-[0-9][0-9]-[0-9][0-9]$/ && $2 == "cards" { print $1 }')
latest=$({ echo "$nights"; cat /reports/.latest 2>/dev/null; } | awk -v last="$day" -v most="$tomorrow" '$1 > last && $1 <= most { last = $1 } END { print last }')
[ "$day" \> "$(ago 7 "$latest")" ] || refuse "$day is over 6 days before the night of $latest"
[ -e "/feeds/$day" ] || echo "$nights" | grep -qx "$day" || { read_batches; has_batch "$day"; } || refuse "there is no feed /feeds/$day"
first=$(ago 29 "$latest")

# Room is made first, so that full disks cannot stop every later night. Only a current night may drop the whole window.
if [ "$day" \< "$(ago 1 "$today")" ]; then set --; else set -- --allow-empty; fi
retry kestrel expire cards --batches-before "$(ago 29)" --jobs-before "$(ago 6)" "$@"
echo "$latest" >/reports/.latest

read_batches
earlier=$(for age in $(seq 29 -1 1); do ago "$age"; done | awk -v first="$first" '$1 >= first')
for past in $earlier "$day"; do
  [ -e "/reports/.$past.listed" ] || [ ! -e "/reports/$past.csv" ] || lines >"/reports/.$past.listed"
done
# A new dataset takes its types from the oldest feed that another agrees with, or failing that, from the last one to be tried.
joins() { (ingest "$1") || [ $? != 3 ] || refused="$refused $1"; read_batches; has_batch "$1\""; }
refused=
set -- $(cat /reports/.trial 2>/dev/null || has_batch "" || for past in $earlier "$day"; do [ ! -e "/feeds/$past" ] || echo "$past"; done)
if [ $# -ge 2 ]; then
  echo "$@" >/reports/.trial
  while [ $# -ge 1 ]; do
    founder=$1
    shift
    joins "$founder" || continue
    refused=
    for past; do ! joins "$past" || break 2; done
    [ -n "$refused" ] || break
    retry kestrel drop cards "$founder"
    set -- $refused
  done
  rm /reports/.trial
fi
# The oldest go first, so that a replay is refused and not its original. A bad earlier feed fails the script only at its end.
for past in $earlier; do
  [ ! -e "/feeds/$past" ] || (ingest "$past") || failed=$?
done
[ ! -e "/feeds/$day" ] || ingest "$day"
read_batches
! is_short "$day" || exit 3

retry kestrel run cards --job "$day" --since "$first" --until "$day" --scores --on-repeat first --afresh --priority high
retry kestrel verify "$day"
batches=$(retry kestrel batches cards --job "$day" --json)
if needs_list "$day"; then
  ! is_short "$day" || exit 3
  list "$day"
fi
ask report --batch "$day*" --output "/reports/$day.html"
# The days with rows that no night has listed get their lists from this job.
for past in $earlier; do
  { has_batch "$past" || [ -e "/feeds/$past" ]; } && needs_list "$past" || continue
  if is_short "$past"; then failed=${failed:-3}; elif has_batch "$past"; then list "$past"; fi
done
retry kestrel backup "/backups/$day.etcd"
exit "${failed:-0}"
