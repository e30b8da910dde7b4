"""What blocks with unknown GPS bits could gain at best: the oscillator's path and the editions are given."""
import numpy as np
from numpy.typing import NDArray

Series = NDArray[np.complex128]
BLOCKS = 42
TRIALS = 40000
RANDOM = np.random.default_rng(1)
TIMES_S = np.arange(BLOCKS) * 0.02


def noise() -> Series:
    parts = RANDOM.normal(0, 0.5**0.5, (2, TRIALS, BLOCKS))
    return np.asarray(parts[0] + 1j * parts[1])


def ray(sigma_hz: float) -> Series:
    cycles = RANDOM.normal(0, sigma_hz, (TRIALS, 1)) * TIMES_S + RANDOM.random((TRIALS, 1))
    return np.asarray(np.exp(2j * np.pi * cycles))


def gauss(sigma_hz: float) -> Series:
    return np.asarray(np.exp(-(2 * np.pi * sigma_hz * (TIMES_S[:, None] - TIMES_S)) ** 2 / 2))


def study(level: float, walks: bool) -> None:
    def carrier() -> Series:
        fading = (2 / 3) ** 0.5 * ray(1) + (ray(5) + ray(5) + ray(5)) / 3 if walks else ray(0.15)
        return np.asarray(level**0.5 * fading)

    kernel = 2 / 3 * gauss(1) + gauss(5) / 3 if walks else gauss(0.15)
    unit = np.eye(BLOCKS)
    signal = carrier()
    prompt = signal + noise()
    fellows = [carrier() + noise() for _ in range(2)]
    # Each estimator of the slope correlates the noise of the peak's derivative with one of these series.
    known = prompt @ (unit - np.linalg.inv(unit + level * kernel))
    squared = (prompt**2 @ (kernel**2 - unit)) * prompt.conj() / (1 + abs(prompt) ** 2 * level)
    shared = sum(((prompt * fellow.conj()) @ (kernel**2 - unit)) * fellow for fellow in fellows)
    for name, terms in {"plain": [prompt], "soft bits": [prompt, squared], "two fellows": [prompt, shared],
                        "both": [prompt, squared, shared], "known": [known]}.items():
        rows = np.array(terms).reshape(len(terms), -1)
        gains = (rows @ signal.conj().ravel()).real
        kept = gains @ np.linalg.solve((rows @ rows.conj().T).real, gains) / (level * signal.size)
        print(f"level {level}, {'walks' if walks else 'stands'}, {name}: {kept:.2f} of the information")


for each in (0.12, 0.37, 1.2):
    study(each, False)
    study(each, True)
