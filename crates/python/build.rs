//! On Linux, sends the engine's calls of `pthread_create` through `src/fork.rs`.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    if std::env::var("CARGO_CFG_TARGET_OS").is_ok_and(|name| name == "linux") {
        println!("cargo::rustc-link-arg-cdylib=-Wl,--wrap=pthread_create");
    }
}
