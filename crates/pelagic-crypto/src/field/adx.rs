//! The operations of `wide` with MULX and the two carry chains of ADCX and ADOX.
//!
//! Seven registers hold a window of the running sum. Each row completes the lowest one, which then becomes
//! the highest.

#![allow(unsafe_code)]

use core::arch::asm;
use core::mem::MaybeUninit;

use super::wide::{DOUBLE_MODULUS, Limbs, MODULUS, MONTGOMERY_FACTOR, WideLimbs};

/// p at byte offset 0, 2 p at 48 and the Montgomery factor at 96.
static CONSTANTS: [Limbs; 3] = [MODULUS, DOUBLE_MODULUS, [MONTGOMERY_FACTOR; 6]];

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

/// `for_each_limb` on the window before the first row (`initial`) or after the sixth (`final`).
#[rustfmt::skip]
macro_rules! for_window {
    (initial $($operation:tt)*) => {
        for_each_limb!($($operation)*; "r8" 0 "r9" 8 "r10" 16 "r11" 24 "r12" 32 "r13" 40)
    };
    (final $($operation:tt)*) => {
        for_each_limb!($($operation)*; "r14" 0 "r8" 8 "r9" 16 "r10" 24 "r11" 32 "r12" 40)
    };
}

/// Adds rdx times the limbs at rsi to the window, whose highest register starts at zero.
#[rustfmt::skip]
macro_rules! accumulate_row {
    ($t0:literal $t1:literal $t2:literal $t3:literal $t4:literal $t5:literal $t6:literal) => {
        concat!(
            "xor ", $t6, ", ", $t6, "\n",
            accumulate_row!(0 $t0 $t1), accumulate_row!(8 $t1 $t2), accumulate_row!(16 $t2 $t3),
            accumulate_row!(24 $t3 $t4), accumulate_row!(32 $t4 $t5), accumulate_row!(40 $t5 $t6),
            "mov eax, 0\n adox ", $t6, ", rax\n",
        )
    };
    ($offset:literal $low:literal $high:literal) => {
        concat!("mulx r15, rax, [rsi + ", $offset, "]\n adox ", $low, ", rax\n adcx ", $high, ", r15\n")
    };
}

#[rustfmt::skip]
macro_rules! product_row {
    ($offset:literal $t0:literal $($window:literal)*) => {
        concat!(
            "mov rdx, [rcx + ", $offset, "]\n",
            accumulate_row!($t0 $($window)*),
            "mov [rdi + ", $offset, "], ", $t0, "\n",
        )
    };
}

#[rustfmt::skip]
macro_rules! reduction_row {
    ($offset:literal $t0:literal $($window:literal)*) => {
        concat!("mov rdx, [rsi + 96]\n imul rdx, ", $t0, "\n", accumulate_row!($t0 $($window)*))
    };
}

#[rustfmt::skip]
macro_rules! for_each_row {
    ($row:ident) => {
        concat!(
            $row!(0 "r8" "r9" "r10" "r11" "r12" "r13" "r14"),
            $row!(8 "r9" "r10" "r11" "r12" "r13" "r14" "r8"),
            $row!(16 "r10" "r11" "r12" "r13" "r14" "r8" "r9"),
            $row!(24 "r11" "r12" "r13" "r14" "r8" "r9" "r10"),
            $row!(32 "r12" "r13" "r14" "r8" "r9" "r10" "r11"),
            $row!(40 "r13" "r14" "r8" "r9" "r10" "r11" "r12"),
        )
    };
}

/// Runs `$template` with its three pointers in rdi, rsi and rcx.
macro_rules! run_assembly {
    ($output:expr, $row_operand:expr, $input:expr; $($template:expr),* $(,)?) => {
        asm!(
            $($template,)*
            in("rdi") $output, in("rsi") $row_operand, in("rcx") $input,
            out("rax") _, out("rdx") _, out("r8") _, out("r9") _, out("r10") _, out("r11") _,
            out("r12") _, out("r13") _, out("r14") _, out("r15") _,
            options(nostack),
        )
    };
}

/// See `wide::accumulate_product`.
///
/// # Safety
/// The CPU must support ADX and BMI2.
#[inline(always)]
pub(super) unsafe fn accumulate_product(sum: &mut WideLimbs, left: &Limbs, right: &Limbs) {
    // SAFETY: the code accesses only the three arrays, within their bounds.
    unsafe {
        run_assembly!(sum.as_mut_ptr(), left.as_ptr(), right.as_ptr();
            for_window!(initial "mov" "mov" "rdi"),
            for_each_row!(product_row),
            for_window!(final "add" "adc" "rdi + 48"),
            for_window!(final store "rdi + 48"),
        );
    }
}

/// Returns `left * right`.
///
/// # Safety
/// The CPU must support ADX and BMI2.
#[inline(always)]
pub(super) unsafe fn multiply_wide(left: &Limbs, right: &Limbs) -> WideLimbs {
    let mut product = MaybeUninit::<WideLimbs>::uninit();
    // SAFETY: the code accesses only the three arrays, within their bounds, and writes all of `product`.
    unsafe {
        run_assembly!(product.as_mut_ptr(), left.as_ptr(), right.as_ptr();
            "xor r8d, r8d; xor r9d, r9d; xor r10d, r10d; xor r11d, r11d; xor r12d, r12d; xor r13d, r13d",
            for_each_row!(product_row),
            for_window!(final store "rdi + 48"),
        );
        product.assume_init()
    }
}

/// See `wide::reduce_sum`.
///
/// # Safety
/// The CPU must support ADX and BMI2.
#[inline(always)]
pub(super) unsafe fn reduce_sum(sum: &WideLimbs) -> Limbs {
    let mut reduced = MaybeUninit::<Limbs>::uninit();
    // SAFETY: the code accesses only the three arrays, within their bounds, and writes all of `reduced`.
    unsafe {
        run_assembly!(reduced.as_mut_ptr(), CONSTANTS.as_ptr(), sum.as_ptr();
            for_window!(initial "mov" "mov" "rcx"),
            for_each_row!(reduction_row),
            for_window!(final "add" "adc" "rcx + 48"),
            for_window!(final store "rdi"),
            for_window!(final "sub" "sbb" "rsi + 48"),
            for_window!(final "cmovc" "cmovc" "rdi"),
            for_window!(final store "rdi"),
            for_window!(final "sub" "sbb" "rsi"),
            for_window!(final "cmovc" "cmovc" "rdi"),
            for_window!(final store "rdi"),
        );
        reduced.assume_init()
    }
}
