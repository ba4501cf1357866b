"""The point hints of docs/dealings.md, over Python's integers."""

POINT_SIZE = 48
MODULUS = 0x1A0111EA397FE69A4B1BA7B6434BACD764774B84F38512BF6730D2A0F6B0F6241EABFFFEB153FFFFB9FEFFFFFFFFAAAB
IDENTITY = b"\xc0" + bytes(POINT_SIZE - 1)

# Coefficients in the base field, lowest degree first.
Polynomial = list[int]


class InvalidEncoding(Exception):
    """An encoding breaks a rule of the specification."""


def require_condition(condition: bool, message: str) -> None:
    if not condition:
        raise InvalidEncoding(message)


def split_bytes(encoding: bytes, item_size: int) -> list[bytes]:
    return [encoding[offset : offset + item_size] for offset in range(0, len(encoding), item_size)]


def parse_point(encoding: bytes) -> tuple[int, bool]:
    """Returns y^2 and the sign bit of a compressed point other than the identity."""
    flags, x = divmod(int.from_bytes(encoding), 1 << 381)
    require_condition(flags in (0b100, 0b101) and x < MODULUS, "a point is the identity or not canonical")
    return (x**3 + 4) % MODULUS, flags == 0b101


def build_quartic(hint: int, sign: int, first_square: int, second_square: int) -> Polynomial:
    """Returns P for sign = 1, and Q for sign = -1."""
    total = first_square + second_square
    constant = hint**4 - 2 * total * hint**2 + (first_square - second_square) ** 2
    return [constant, sign * 4 * hint * (hint**2 - total), 6 * hint**2 - 2 * total, sign * 4 * hint, 1]


def compute_remainder(dividend: Polynomial, divisor: Polynomial) -> Polynomial:
    """Returns dividend mod divisor, whose degree must be exactly one below that of divisor."""
    while len(dividend) >= len(divisor):
        factor = dividend[-1] * pow(divisor[-1], -1, MODULUS)
        shifted = [0] * (len(dividend) - len(divisor)) + divisor
        dividend = [(left - factor * right) % MODULUS for left, right in zip(dividend, shifted, strict=True)][
            :-1
        ]
    require_condition(dividend[-1] != 0, f"E{len(dividend) - 1} has a lower degree")
    return dividend


def check_group(points: list[bytes], hint: int) -> None:
    require_condition(hint < MODULUS, "a hint is not below the modulus")
    squares, signs = zip(*map(parse_point, points), strict=True)
    quartic = build_quartic(hint, 1, *squares[:2])
    # Both quartics are monic, so P mod Q is P - Q.
    cubic = compute_remainder(quartic, build_quartic(hint, -1, *squares[2:]))
    constant, slope = compute_remainder(cubic, compute_remainder(quartic, cubic))
    root = -constant * pow(slope, -1, MODULUS)
    for index in range(4):
        pair_sum = (hint + root if index < 2 else hint - root) % MODULUS
        require_condition(pair_sum != 0, "h + t or h - t is zero")
        difference = (squares[index] - squares[index ^ 1]) * pow(pair_sum, -1, MODULUS)
        y = (pair_sum + difference) * pow(2, -1, MODULUS) % MODULUS
        require_condition(y * y % MODULUS == squares[index], f"y{index} is not on the curve")
        require_condition((y > MODULUS // 2) == signs[index], f"y{index} has the wrong sign bit")


def check_hints(points: list[bytes], hints: bytes) -> None:
    """Checks that the concatenated hints decode the compressed points."""
    group_count = len(points) // 4
    require_condition(len(hints) == group_count * POINT_SIZE, f"the hint count is not {group_count}")
    for index, hint in enumerate(split_bytes(hints, POINT_SIZE)):
        check_group(points[4 * index :][:4], int.from_bytes(hint))
    for point in points[4 * group_count :]:
        is_on_curve = point == IDENTITY or pow(parse_point(point)[0], MODULUS // 2, MODULUS) == 1
        require_condition(is_on_curve, "a point without a hint is not on the curve")
