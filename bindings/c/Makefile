# `make` builds the library. `make install` copies it, its header and its pkg-config file, and needs no Rust.

PREFIX ?= /usr/local
LIBDIR ?= $(PREFIX)/lib
CARGO_TARGET_DIR ?= ../target
VERSION := $(shell sed -n 's/^version = "\(.*\)"/\1/p' ../Cargo.toml)
SONAME = libpelagic.so.0

.PHONY: all install

all:
	cargo build --locked --release --target-dir "$(CARGO_TARGET_DIR)"

install:
	install -D -m 755 "$(CARGO_TARGET_DIR)/release/libpelagic.so" "$(DESTDIR)$(LIBDIR)/$(SONAME)"
	ln -sf $(SONAME) "$(DESTDIR)$(LIBDIR)/libpelagic.so"
	install -m 644 "$(CARGO_TARGET_DIR)/release/libpelagic.a" "$(DESTDIR)$(LIBDIR)"
	install -D -m 644 include/pelagic.h "$(DESTDIR)$(PREFIX)/include/pelagic.h"
	install -D -m 644 pelagic.pc.in "$(DESTDIR)$(LIBDIR)/pkgconfig/pelagic.pc"
	sed -i -e 's|@PREFIX@|$(PREFIX)|' -e 's|@LIBDIR@|$(LIBDIR)|' -e 's|@VERSION@|$(VERSION)|' \
		"$(DESTDIR)$(LIBDIR)/pkgconfig/pelagic.pc"
