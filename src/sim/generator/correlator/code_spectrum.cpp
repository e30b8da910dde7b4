#include "generator/correlator/code_spectrum.h"

#include <unordered_map>
#include <unsupported/Eigen/FFT>

namespace canopy::generator {
namespace {

constexpr std::size_t kMaxLeaksHeld = 1024;

int wrap(int index, int period) { return (index % period + period) % period; }

// The discrete Fourier transform of the chips, over their number.
const std::vector<Complex>& chip_spectrum(int prn) {
  static const auto kSpectra = [] {
    Eigen::FFT<float> fft;
    std::array<std::vector<Complex>, gnss::kMaxPrn + 1> spectra;
    for (int each = 1; each <= gnss::kMaxPrn; ++each) {
      std::vector<Complex> chips;
      for (const float chip : gnss::ca_code(each)) chips.emplace_back(chip / gnss::kCodeChips);
      fft.fwd(spectra[each], chips);
    }
    return spectra;
  }();
  return kSpectra.at(prn);
}

// What holding each chip for its length does to a line.
Complex chip_hold(int line) {
  const double angle = kPi * line / gnss::kCodeChips;
  return Complex((line == 0 ? 1 : std::sin(angle) / angle) * std::polar(1.0, -angle));
}

CodeCorrelation compute_leak(int signal_prn, int replica_prn, int line) {
  thread_local Eigen::FFT<float> fft(Eigen::FFT<float>::impl_type(), Eigen::FFT<float>::Unscaled);
  const std::vector<Complex>& signal = chip_spectrum(signal_prn);
  const std::vector<Complex>& replica = chip_spectrum(replica_prn);
  const Complex hold = chip_hold(-line);
  CodeCorrelation product;
  for (int k = 0; k < gnss::kCodeChips; ++k) {
    product[k] = hold * replica[k] * std::conj(signal[wrap(k + line, gnss::kCodeChips)]);
  }
  CodeCorrelation leak;
  fft.inv(leak.data(), product.data(), gnss::kCodeChips);
  if (signal_prn == replica_prn && line == 0) leak[0] = 0;
  return leak;
}

}  // namespace

Complex code_line(int prn, int line) {
  return chip_spectrum(prn)[wrap(line, gnss::kCodeChips)] * chip_hold(line);
}

std::shared_ptr<const CodeCorrelation> code_leak(int signal_prn, int replica_prn, int line) {
  thread_local std::unordered_map<std::int64_t, std::shared_ptr<const CodeCorrelation>> held;
  const std::int64_t key = (std::int64_t{line} * 64 + signal_prn) * 64 + replica_prn;
  if (const auto found = held.find(key); found != held.end()) return found->second;
  if (held.size() >= kMaxLeaksHeld) held.clear();
  return held[key] = std::make_shared<const CodeCorrelation>(compute_leak(signal_prn, replica_prn, line));
}

}  // namespace canopy::generator
