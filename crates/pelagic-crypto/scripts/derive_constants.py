"""Derives the BLS12-381 constants and prints `src/constants.rs`.

Usage: python3 scripts/derive_constants.py | rustfmt --edition 2024 > src/constants.rs

The inputs are the curve parameter z and, from RFC 9380 section 8.8.1, the isogenous curve.
"""

from collections.abc import Iterator
from fractions import Fraction
from functools import reduce
from itertools import count, zip_longest
from itertools import product as iterate_tuples
from operator import mul

Z = -0xD201000000010000
R = Z**4 - Z**2 + 1
COFACTOR = (Z - 1) ** 2 // 3
P = COFACTOR * R + Z
ISOGENOUS_A = 0x144698A3B8E9433D693A02C96D4982B0EA985383EE66A8D8E8981AEFD881AC98936F8DA0E0F97F5CF428082D584C1D
ISOGENOUS_B = (
    0x12E2908D11688030018B12E8753EEE3B2016C1F0F24F4070A0B9C14FCEF35EF55A23215A316CEAA5D1CC48E98E172BE0
)

Fp2 = tuple[int, int]
Point = tuple[Fp2, Fp2] | None
Polynomial = list[int]


def multiply_fp2(left: Fp2, right: Fp2) -> Fp2:
    """Multiplies in Fp[i] / (i^2 + 1)."""
    (a, b), (c, d) = left, right
    return (a * c - b * d) % P, (a * d + b * c) % P


def subtract_fp2(left: Fp2, right: Fp2) -> Fp2:
    """Subtracts `right` from `left`."""
    return (left[0] - right[0]) % P, (left[1] - right[1]) % P


def invert_fp2(value: Fp2) -> Fp2:
    """Inverts a nonzero `value`."""
    return multiply_fp2((value[0], -value[1]), (pow(value[0] ** 2 + value[1] ** 2, -1, P), 0))


def exponentiate_fp2(base: Fp2, exponent: int) -> Fp2:
    """Raises `base` to a nonnegative `exponent`."""
    power = (1, 0)
    for bit in bin(exponent)[2:]:
        power = multiply_fp2(power, power)
        if bit == "1":
            power = multiply_fp2(power, base)
    return power


def add_points(left: Point, right: Point, curve_a: int) -> Point:
    """Adds affine points of y^2 = x^3 + curve_a * x + b. None is the identity."""
    if left is None or right is None:
        return left or right
    (x1, y1), (x2, y2) = left, right
    if x1 != x2:
        slope = multiply_fp2(subtract_fp2(y2, y1), invert_fp2(subtract_fp2(x2, x1)))
    elif y1 == y2:
        square = multiply_fp2(x1, x1)
        slope = multiply_fp2((3 * square[0] + curve_a, 3 * square[1]), invert_fp2((2 * y1[0], 2 * y1[1])))
    else:
        return None
    x3 = subtract_fp2(subtract_fp2(multiply_fp2(slope, slope), x1), x2)
    return x3, subtract_fp2(multiply_fp2(slope, subtract_fp2(x1, x3)), y1)


def multiply_point(point: Point, scalar: int, curve_a: int = 0) -> Point:
    """Multiplies `point` by a nonnegative `scalar`."""
    product = None
    for bit in bin(scalar)[2:]:
        product = add_points(product, product, curve_a)
        if bit == "1":
            product = add_points(product, point, curve_a)
    return product


def iterate_points(curve_a: int, curve_b: int) -> Iterator[Point]:
    """Yields the points over Fp by ascending x, each with its smaller y."""
    for x in count():
        square = (x**3 + curve_a * x + curve_b) % P
        y = pow(square, (P + 1) // 4, P)
        if y * y % P == square:
            yield (x, 0), (min(y, P - y), 0)


def derive_g2_generator() -> Point:
    """Multiplies the point with x = 2 and the smaller y by the cofactor of the twist."""
    square = (12, 4)
    root = exponentiate_fp2(square, (P * P + 7) // 16)
    eighth_root = exponentiate_fp2((1, 1), (P * P - 1) // 8)
    candidates = [multiply_fp2(root, exponentiate_fp2(eighth_root, index)) for index in range(8)]
    y = min((y for y in candidates if multiply_fp2(y, y) == square), key=lambda y: y[1])
    cofactor = (Z**8 - 4 * Z**7 + 5 * Z**6 - 4 * Z**4 + 6 * Z**3 - 4 * Z**2 - 4 * Z + 13) // 9
    return multiply_point(((2, 0), y), cofactor)


def derive_cube_root(generator: Point) -> int:
    """Returns the beta for which (beta * x, -y) is z^2 * (x, y) in the group of `generator`."""
    image = multiply_point(generator, Z * Z)
    assert generator and image and image[1] == subtract_fp2((0, 0), generator[1])
    return multiply_fp2(image[0], invert_fp2(generator[0]))[0]


def multiply_polynomials(*factors: Polynomial) -> Polynomial:
    """Multiplies polynomials whose coefficients are in ascending order."""
    product = [1]
    for factor in factors:
        product = reduce(
            add_polynomials, ([0] * i + [c * x for x in product] for i, c in enumerate(factor)), [0]
        )
    return product


def add_polynomials(left: Polynomial, right: Polynomial) -> Polynomial:
    """Adds two polynomials."""
    return [(a + b) % P for a, b in zip_longest(left, right, fillvalue=0)]


def differentiate_polynomial(polynomial: Polynomial) -> Polynomial:
    """Returns the formal derivative."""
    return [degree * coefficient % P for degree, coefficient in enumerate(polynomial)][1:]


def derive_isogeny() -> tuple[Polynomial, Polynomial, Polynomial]:
    """Returns (n, m, h) of the 11-isogeny (x, y) -> (n / h^2, y * m / h^3), by Velu's formulas."""
    points = iterate_points(ISOGENOUS_A, ISOGENOUS_B)
    generator = next(
        filter(None, (multiply_point(point, COFACTOR * R // 11, ISOGENOUS_A) for point in points))
    )
    kernel = [point for index in range(1, 6) if (point := multiply_point(generator, index, ISOGENOUS_A))]
    factors = [[-x[0], 1] for x, _ in kernel]
    kernel_polynomial = multiply_polynomials(*factors)
    numerator = multiply_polynomials([0, 1], kernel_polynomial, kernel_polynomial)
    for index, ((x, _), (y, _)) in enumerate(kernel):
        slope_term = 6 * x * x + 2 * ISOGENOUS_A
        others = factors[:index] + factors[index + 1 :]
        term = multiply_polynomials([4 * y * y - slope_term * x, slope_term], *others, *others)
        numerator = add_polynomials(numerator, term)
    derivative = add_polynomials(
        multiply_polynomials(differentiate_polynomial(numerator), kernel_polynomial),
        multiply_polynomials([-2], numerator, differentiate_polynomial(kernel_polynomial)),
    )
    # Velu's codomain is y^2 = x^3 + 4 * 11^6.
    return (
        multiply_polynomials(numerator, [pow(11, -2, P)]),
        multiply_polynomials(derivative, [pow(11, -3, P)]),
        kernel_polynomial,
    )


def shorten_vector(vector: list[int], basis: list[list[int]]) -> list[int]:
    """Subtracts the nearest multiple of each vector of `basis` from `vector`."""
    for other in basis:
        factor = round(Fraction(sum(map(mul, vector, other)), sum(map(mul, other, other))))
        vector = [entry - factor * term for entry, term in zip(vector, other, strict=True)]
    return vector


def derive_witness_exponent() -> list[int]:
    """Returns four short, nonnegative base-p digits of the exponent in `src/pairing/witness.rs`."""
    order = (P**4 - P**2 + 1) // R
    digits = [pow((Z - P) * (P**2 + 1), -1, order), 0, 0, 0]
    # The lattice of the digit vectors that represent zero.
    basis = [[order, 0, 0, 0], [-P, 1, 0, 0], [0, -P, 1, 0], [0, 0, -P, 1]]
    for _ in range(20_000):
        basis = [*basis[1:], shorten_vector(basis[0], basis[1:])]
        digits = shorten_vector(digits, basis)
    candidates = (
        [digit + sum(map(mul, factors, column)) for digit, *column in zip(digits, *basis, strict=True)]
        for factors in iterate_tuples(range(-2, 3), repeat=4)
    )
    return min((candidate for candidate in candidates if min(candidate) >= 0), key=max)


def print_constant(name: str, description: str, values: list[int]) -> None:
    """Prints one constant, or an array of them."""
    items = [f'Constant::from_hex("{value % P:096x}")' for value in values]
    print(f"\n/// {description}")
    if len(items) == 1:
        print(f"pub(crate) static {name}: Constant = {items[0]};")
    else:
        print(f"pub(crate) static {name}: [Constant; {len(items)}] = [{', '.join(items)}];")


def main() -> None:
    """Prints the Rust module."""
    g1 = next(filter(None, (multiply_point(point, COFACTOR) for point in iterate_points(0, 4))))
    g2 = derive_g2_generator()
    assert g2 and multiply_point(g1, R) is None and multiply_point(g2, R) is None
    frobenius = [exponentiate_fp2((1, 1), index * (P - 1) // 6) for index in range(6)]
    psi = [*invert_fp2(frobenius[2]), *invert_fp2(frobenius[3])]
    x_numerator, y_numerator, kernel_polynomial = derive_isogeny()
    print("//! Curve constants. Generated by `scripts/derive_constants.py`; do not edit.\n")
    print("use crate::field::Constant;")
    print_constant("G1_GENERATOR", "x and y.", [g1[0][0], g1[1][0]])
    print_constant("G2_GENERATOR", "x.c0, x.c1, y.c0 and y.c1.", [*g2[0], *g2[1]])
    print_constant("G1_CUBE_ROOT", "The beta with (beta x, -y) = z^2 (x, y) in G1.", [derive_cube_root(g1)])
    print_constant("G2_CUBE_ROOT", "The beta with (beta x, -y) = z^2 (x, y) in G2.", [derive_cube_root(g2)])
    print_constant("PSI", "c0 and c1 of the x and y factors of the twisted Frobenius map.", psi)
    print_constant(
        "FROBENIUS", "c0 and c1 of w^(k (p - 1)) for k in 0..6.", [c for f in frobenius for c in f]
    )
    print_constant(
        "WITNESS_EXPONENT",
        "Ascending base-p digits of -1 / ((p - z) (p^2 + 1)) modulo (p^4 - p^2 + 1) / r.",
        derive_witness_exponent(),
    )
    print_constant("ONE_THIRD", "The inverse of 3.", [pow(3, -1, P)])
    print_constant("ISOGENOUS_A", "A' of the isogenous curve.", [ISOGENOUS_A])
    print_constant("ISOGENOUS_B", "B' of the isogenous curve.", [ISOGENOUS_B])
    print_constant("SQRT_MINUS_ELEVEN", "sqrt(-Z) for the SWU parameter Z = 11.", [pow(-11, (P + 1) // 4, P)])
    print_constant("ISOGENY_X_NUMERATOR", "Coefficients in ascending order.", x_numerator)
    print_constant("ISOGENY_Y_NUMERATOR", "Coefficients in ascending order.", y_numerator)
    print_constant("ISOGENY_KERNEL", "The kernel polynomial, padded to degree 7.", [*kernel_polynomial, 0, 0])


if __name__ == "__main__":
    main()
