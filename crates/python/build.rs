//! Sends the engine's calls of `pthread_create` through `src/fork.rs`.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    println!("cargo::rustc-link-arg-cdylib=-Wl,--wrap=pthread_create");
}
