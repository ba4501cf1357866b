//! Validators recover from connections and peers that stop delivering.
