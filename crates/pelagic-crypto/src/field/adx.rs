//! The operations of `wide` in x86-64 assembly. Products use MULX and the two carry chains of ADCX and ADOX.
//!
//! Each function is safe to call on every x86-64 processor: one that needs ADX first tests the selected
//! instruction set, and otherwise continues in its counterpart in `wide`.
//!
//! Functions that return [`Limbs`] return them in registers. A result in memory is usually copied with vector loads,
//! which wait until the scalar stores have retired (`journal/design/arithmetic-without-ifma.md`).
//!
//! Seven registers hold a window of the running sum. Each row completes the lowest one, which then becomes
//! the highest.

#![allow(unsafe_code)]
// Only this module calls its `sysv64` functions, and Rust returns an array like a structure.
#![allow(improper_ctypes_definitions)]

use core::arch::{asm, naked_asm};

use super::wide::{self, DOUBLE_MODULUS, Limbs, MODULUS, MONTGOMERY_FACTOR, SIGNED_MULTIPLES, WideLimbs};
use crate::cpu::{InstructionSet, SELECTED_LEVEL, get_instruction_set};

/// p at byte offset 0, 2 p at 48 and the Montgomery factor at 96.
static CONSTANTS: [Limbs; 3] = [MODULUS, DOUBLE_MODULUS, [MONTGOMERY_FACTOR; 6]];

// A shared ELF object may address only hidden symbols relative to rip. Users link `libpelagic.a` into such objects.
#[cfg(not(any(target_vendor = "apple", target_os = "windows", target_os = "uefi")))]
core::arch::global_asm!(".hidden {}, {}, {}", sym SELECTED_LEVEL, sym CONSTANTS, sym SIGNED_MULTIPLES);

/// Applies `$first` to the lowest register and `$rest` to the others, with the limbs at `$address`.
#[rustfmt::skip]
macro_rules! for_each_limb {
    (store $address:literal; $($register:literal $offset:literal)*) => {
        concat!($("mov [", $address, " + ", $offset, "], ", $register, "\n",)*)
    };
    ($first:literal $rest:literal $address:literal;
     $lowest:literal $zero:literal $($register:literal $offset:literal)*) => {
        concat!(
            $first, " ", $lowest, ", [", $address, "]\n",
            $($rest, " ", $register, ", [", $address, " + ", $offset, "]\n",)*
        )
    };
}

/// `for_each_limb` on the window before the first row (`initial`), on the window after the sixth (`final`), or on the
/// registers that are free then (`spare`).
#[rustfmt::skip]
macro_rules! for_window {
    (initial $($operation:tt)*) => {
        for_each_limb!($($operation)*; "r8" 0 "r9" 8 "r10" 16 "r11" 24 "r12" 32 "r13" 40)
    };
    (final $($operation:tt)*) => {
        for_each_limb!($($operation)*; "r14" 0 "r8" 8 "r9" 16 "r10" 24 "r11" 32 "r12" 40)
    };
    (spare $($operation:tt)*) => {
        for_each_limb!($($operation)*; "rax" 0 "rcx" 8 "rdx" 16 "rsi" 24 "r13" 32 "r15" 40)
    };
}

/// Adds rdx times the limbs at `$address` to the window, after clearing the flags and the register `$cleared`.
#[rustfmt::skip]
macro_rules! accumulate_row {
    ($address:literal $cleared:literal;
     $t0:literal $t1:literal $t2:literal $t3:literal $t4:literal $t5:literal $t6:literal) => {
        concat!(
            "xor ", $cleared, ", ", $cleared, "\n",
            accumulate_row!($address 0 $t0 $t1), accumulate_row!($address 8 $t1 $t2),
            accumulate_row!($address 16 $t2 $t3), accumulate_row!($address 24 $t3 $t4),
            accumulate_row!($address 32 $t4 $t5), accumulate_row!($address 40 $t5 $t6),
            "mov eax, 0\n adox ", $t6, ", rax\n",
        )
    };
    ($address:literal $offset:literal $low:literal $high:literal) => {
        concat!(
            "mulx r15, rax, [", $address, " + ", $offset, "]\n",
            "adox ", $low, ", rax\n adcx ", $high, ", r15\n",
        )
    };
}

/// Adds the limbs at rsi times one limb at rcx to the window. The row at offset 0 starts from zero.
#[rustfmt::skip]
macro_rules! multiply_row {
    (0; $t0:literal $t1:literal $t2:literal $t3:literal $t4:literal $t5:literal $t6:literal) => {
        concat!(
            "mov rdx, [rcx]\n mulx ", $t1, ", ", $t0, ", [rsi]\n",
            "mulx ", $t2, ", rax, [rsi + 8]\n add ", $t1, ", rax\n",
            "mulx ", $t3, ", rax, [rsi + 16]\n adc ", $t2, ", rax\n",
            "mulx ", $t4, ", rax, [rsi + 24]\n adc ", $t3, ", rax\n",
            "mulx ", $t5, ", rax, [rsi + 32]\n adc ", $t4, ", rax\n",
            "mulx ", $t6, ", rax, [rsi + 40]\n adc ", $t5, ", rax\n adc ", $t6, ", 0\n",
        )
    };
    ($offset:tt; $t0:literal $t1:literal $t2:literal $t3:literal $t4:literal $t5:literal $t6:literal) => {
        concat!("mov rdx, [rcx + ", $offset, "]\n", accumulate_row!("rsi" $t6; $t0 $t1 $t2 $t3 $t4 $t5 $t6))
    };
}

/// Adds the multiple of p that makes the lowest register zero. `$cleared` is as in `accumulate_row`.
#[rustfmt::skip]
macro_rules! reduce_row {
    ($cleared:literal; $t0:literal $($window:literal)*) => {
        concat!(
            "mov rdx, [rip + {constants} + 96]\n imul rdx, ", $t0, "\n",
            accumulate_row!("rip + {constants}" $cleared; $t0 $($window)*),
        )
    };
}

/// One row of the operation `$kind`.
#[rustfmt::skip]
macro_rules! expand_row {
    (product $offset:tt $t6:literal; $t0:literal $($window:literal)*) => {
        concat!(multiply_row!($offset; $t0 $($window)*), "mov [rdi + ", $offset, "], ", $t0, "\n")
    };
    (accumulation $offset:literal $t6:literal; $($window:literal)*) => {
        // A literal fragment does not match the token 0, so no row starts from zero.
        expand_row!(product $offset $t6; $($window)*)
    };
    (reduction $offset:tt $t6:literal; $($window:literal)*) => {
        reduce_row!($t6; $($window)*)
    };
    (reduced_product $offset:tt $t6:literal; $($window:literal)*) => {
        concat!(multiply_row!($offset; $($window)*), reduce_row!("eax"; $($window)*))
    };
    (reduced_products $offset:tt $t6:literal; $($window:literal)*) => {
        concat!(
            multiply_row!($offset; $($window)*),
            "mov rdx, [rbp + ", $offset, "]\n", accumulate_row!("rdi" "eax"; $($window)*),
            reduce_row!("eax"; $($window)*),
        )
    };
}

#[rustfmt::skip]
macro_rules! for_each_row {
    ($kind:ident) => {
        concat!(
            expand_row!($kind 0 "r14"; "r8" "r9" "r10" "r11" "r12" "r13" "r14"),
            expand_row!($kind 8 "r8"; "r9" "r10" "r11" "r12" "r13" "r14" "r8"),
            expand_row!($kind 16 "r9"; "r10" "r11" "r12" "r13" "r14" "r8" "r9"),
            expand_row!($kind 24 "r10"; "r11" "r12" "r13" "r14" "r8" "r9" "r10"),
            expand_row!($kind 32 "r11"; "r12" "r13" "r14" "r8" "r9" "r10" "r11"),
            expand_row!($kind 40 "r12"; "r13" "r14" "r8" "r9" "r10" "r11" "r12"),
        )
    };
}

/// Applies `$first` and `$rest` to the final window and the limbs at `$address`, and keeps the result where the
/// conditional move `$move` succeeds.
#[rustfmt::skip]
macro_rules! apply_conditionally {
    ($first:literal $rest:literal $move:literal $address:literal) => {
        concat!(
            "mov rax, r14; mov rcx, r8; mov rdx, r9; mov rsi, r10; mov r13, r11; mov r15, r12\n",
            for_window!(spare $first $rest $address),
            $move, " r14, rax\n", $move, " r8, rcx\n", $move, " r9, rdx\n",
            $move, " r10, rsi\n", $move, " r11, r13\n", $move, " r12, r15\n",
        )
    };
}

/// Reduces the final window, which is below 2 p, modulo p.
macro_rules! reduce_once {
    () => {
        apply_conditionally!("sub" "sbb" "cmovnc" "rip + {constants}")
    };
}

/// Defines the module `$name` with the function `run_portable`, which calls its namesake in `wide`.
macro_rules! define_fallback {
    ($name:ident($($argument:ident: $type:ty),+) $(-> $output:ty)?) => {
        mod $name {
            use super::*;

            pub(super) extern "sysv64" fn run_portable($($argument: $type),+) $(-> $output)? {
                // The first call of a process may precede the detection.
                get_instruction_set();
                wide::$name($($argument),+)
            }
        }
    };
}

/// Defines a function whose `$template` takes its arguments in rsi, rcx, rdi and r8, may overwrite every register but
/// rbx and rbp, and leaves its result in the final window.
macro_rules! define_register_function {
    (
        fn $name:ident($($argument:ident @ $register:tt: $type:ty),+) { $($template:expr,)+ }
        $($symbol:ident = $item:ident),*
    ) => {
        #[inline(always)]
        pub(super) fn $name($($argument: $type),+) -> Limbs {
            #[unsafe(naked)]
            unsafe extern "sysv64" fn run_assembly() {
                naked_asm!(
                    "cmp byte ptr [rip + {level}], {avx2}; jl 3f",
                    $($template,)+
                    "ret",
                    "3: sub rsp, 56; mov rdx, rcx; mov rcx, rdi; mov rdi, rsp; call {fallback}",
                    for_window!(final "mov" "mov" "rsp"),
                    "add rsp, 56; ret",
                    level = sym SELECTED_LEVEL,
                    avx2 = const InstructionSet::Avx2 as i8,
                    fallback = sym $name::run_portable,
                    constants = sym CONSTANTS,
                    $($symbol = sym $item,)*
                )
            }
            let (limb_0, limb_1, limb_2, limb_3, limb_4, limb_5);
            // SAFETY: `run_assembly` reads only its arguments and constants, writes only its own stack frame,
            // overwrites only the declared registers, and uses ADX only if the processor has it.
            unsafe {
                asm!(
                    "call {function}",
                    function = sym run_assembly,
                    $(in($register) $argument,)+
                    lateout("r14") limb_0, lateout("r8") limb_1, lateout("r9") limb_2,
                    lateout("r10") limb_3, lateout("r11") limb_4, lateout("r12") limb_5,
                    out("r13") _, out("r15") _,
                    clobber_abi("sysv64"),
                    options(pure, readonly),
                );
            }
            [limb_0, limb_1, limb_2, limb_3, limb_4, limb_5]
        }

        define_fallback!($name($($argument: $type),+) -> Limbs);
    };
}

/// Defines a System V function whose `$template` writes to the address in rdi, and may overwrite r12 to r15.
macro_rules! define_memory_function {
    (fn $name:ident($($argument:ident: $type:ty),+) { $($template:expr,)+ }) => {
        // SAFETY: the code accesses only its arguments, within their bounds,
        // restores the callee-saved registers, and uses ADX only if the processor has it.
        #[unsafe(naked)]
        pub(super) extern "sysv64" fn $name($($argument: $type),+) {
            naked_asm!(
                "cmp byte ptr [rip + {level}], {avx2}; jl {fallback}",
                "push r12; push r13; push r14; push r15; mov rcx, rdx",
                $($template,)+
                "pop r15; pop r14; pop r13; pop r12; ret",
                level = sym SELECTED_LEVEL,
                avx2 = const InstructionSet::Avx2 as i8,
                fallback = sym $name::run_portable,
            )
        }

        define_fallback!($name($($argument: $type),+));
    };
}

define_register_function! {
    fn add(left @ "rsi": &Limbs, right @ "rcx": &Limbs) {
        for_window!(final "mov" "mov" "rsi"),
        for_window!(final "add" "adc" "rcx"),
        reduce_once!(),
    }
}

define_register_function! {
    fn subtract(left @ "rsi": &Limbs, right @ "rcx": &Limbs) {
        for_window!(final "mov" "mov" "rsi"),
        for_window!(final "sub" "sbb" "rcx"),
        // Adding p carries exactly if the subtraction borrowed.
        apply_conditionally!("add" "adc" "cmovc" "rip + {constants}"),
    }
}

define_register_function! {
    fn multiply(left @ "rsi": &Limbs, right @ "rcx": &Limbs) {
        for_each_row!(reduced_product),
        reduce_once!(),
    }
}

define_register_function! {
    fn add_two_products(a @ "rsi": &Limbs, b @ "rcx": &Limbs, c @ "rdi": &Limbs, d @ "r8": &Limbs) {
        "push rbp; mov rbp, r8",
        for_each_row!(reduced_products),
        "pop rbp",
        reduce_once!(),
    }
}

/// Adds twice the limbs `$low` and `$high` to the square of one limb at rsi.
#[rustfmt::skip]
macro_rules! add_diagonal {
    ($offset:literal $low:literal $high:literal) => {
        concat!(
            "mov rdx, [rsi + ", $offset, "]\n mulx r15, rax, rdx\n",
            "adcx ", $low, ", ", $low, "\n adox ", $low, ", rax\n",
            "adcx ", $high, ", ", $high, "\n adox ", $high, ", r15\n",
        )
    };
}

define_register_function! {
    fn square_repeatedly(value @ "rsi": &Limbs, count @ "rcx": u64) {
        "push rbx; push rbp; push rcx; sub rsp, 48",
        "2:",
        // The 15 products of distinct limbs make limbs 1 to 10, in r9 to r14, rcx, rbx, rbp and r8.
        "mov rdx, [rsi]; mulx r10, r9, [rsi + 8]",
        "mulx r11, rax, [rsi + 16]; add r10, rax",
        "mulx r12, rax, [rsi + 24]; adc r11, rax",
        "mulx r13, rax, [rsi + 32]; adc r12, rax",
        "mulx r14, rax, [rsi + 40]; adc r13, rax; adc r14, 0",
        "mov rdx, [rsi + 8]; xor r8d, r8d",
        accumulate_row!("rsi" 16 "r11" "r12"),
        accumulate_row!("rsi" 24 "r12" "r13"),
        accumulate_row!("rsi" 32 "r13" "r14"),
        "mulx rcx, rax, [rsi + 40]; adox r14, rax; adcx rcx, r8; adox rcx, r8",
        "mov rdx, [rsi + 16]; xor eax, eax",
        accumulate_row!("rsi" 24 "r13" "r14"),
        accumulate_row!("rsi" 32 "r14" "rcx"),
        "mulx rbx, rax, [rsi + 40]; adox rcx, rax; adcx rbx, r8; adox rbx, r8",
        "mov rdx, [rsi + 24]; xor eax, eax",
        accumulate_row!("rsi" 32 "rcx" "rbx"),
        "mulx rbp, rax, [rsi + 40]; adox rbx, rax; adcx rbp, r8; adox rbp, r8",
        "mov rdx, [rsi + 32]; mulx r8, rax, [rsi + 40]; add rbp, rax; adc r8, 0",
        // One carry chain doubles them, and the other adds the squares of the limbs.
        "mov rdx, [rsi]; xor eax, eax; mulx r15, rax, rdx; adcx r9, r9; adox r9, r15",
        add_diagonal!(8 "r10" "r11"),
        add_diagonal!(16 "r12" "r13"),
        add_diagonal!(24 "r14" "rcx"),
        add_diagonal!(32 "rbx" "rbp"),
        "mov rdx, [rsi + 40]; mulx r15, rax, rdx; adcx r8, r8; adox r8, rax",
        "mov eax, 0; adcx r15, rax; adox r15, rax",
        // Limbs 6, 10 and 11 wait in rdi and on the stack during the reduction.
        "mov rdi, r14; mov [rsp + 32], r8; mov [rsp + 40], r15; mov r8, [rsi]; imul r8, r8",
        for_each_row!(reduction),
        "add r14, rdi; adc r8, rcx; adc r9, rbx; adc r10, rbp; adc r11, [rsp + 32]; adc r12, [rsp + 40]",
        // A value below 2 p is a valid operand, so only the last square is fully reduced.
        "dec qword ptr [rsp + 48]; jz 4f",
        for_window!(final store "rsp"),
        "mov rsi, rsp; jmp 2b",
        "4: add rsp, 56; pop rbp; pop rbx",
        reduce_once!(),
    }
}

/// Leaves the sum at rsi, divided by 2^384 modulo p but not fully reduced, in the final window.
macro_rules! divide_by_radix {
    () => {
        concat!(
            for_window!(initial "mov" "mov" "rsi"),
            for_each_row!(reduction),
            for_window!(final "add" "adc" "rsi + 48"),
        )
    };
}

define_register_function! {
    fn reduce_sum(sum @ "rsi": &WideLimbs) {
        divide_by_radix!(),
        apply_conditionally!("sub" "sbb" "cmovnc" "rip + {constants} + 48"),
        reduce_once!(),
    }
}

define_register_function! {
    fn reduce_signed_sum_vartime(sum @ "rsi": &WideLimbs) {
        divide_by_radix!(),
        "mov rax, r12; shr rax, 60; imul eax, eax, 48; lea rcx, [rip + {multiples}]; add rcx, rax",
        for_window!(final "sub" "sbb" "rcx"),
        reduce_once!(),
    }
    multiples = SIGNED_MULTIPLES
}

define_memory_function! {
    fn store_product(product: &mut WideLimbs, left: &Limbs, right: &Limbs) {
        for_each_row!(product),
        for_window!(final store "rdi + 48"),
    }
}

define_memory_function! {
    fn accumulate_product(sum: &mut WideLimbs, left: &Limbs, right: &Limbs) {
        for_window!(initial "mov" "mov" "rdi"),
        for_each_row!(accumulation),
        for_window!(final "add" "adc" "rdi + 48"),
        for_window!(final store "rdi + 48"),
    }
}

/// Defines a function that applies `$first` to the lowest limbs of its arguments and `$rest` to the others.
macro_rules! define_carry_chain {
    ($name:ident, $first:literal, $rest:literal) => {
        // SAFETY: the code accesses only its arguments, within their bounds, and overwrites only rax.
        #[unsafe(naked)]
        pub(super) extern "sysv64" fn $name(sum: &mut WideLimbs, term: &WideLimbs) {
            naked_asm!(
                concat!("mov rax, [rdi]; ", $first, " rax, [rsi]; mov [rdi], rax"),
                ".irp start, 8, 16, 24, 32, 40, 48, 56, 64, 72, 80, 88",
                concat!(
                    "mov rax, [rdi + \\start]; ",
                    $rest,
                    " rax, [rsi + \\start]; mov [rdi + \\start], rax"
                ),
                ".endr",
                "ret",
            )
        }
    };
}

define_carry_chain!(add_wide, "add", "adc");
define_carry_chain!(subtract_wide, "sub", "sbb");
