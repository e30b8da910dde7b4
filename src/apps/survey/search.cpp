#include "survey/search.h"

#include <atomic>
#include <future>

#include "hal/shared_spectrum.h"
#include "survey/playback.h"

namespace canopy::survey {
namespace {

constexpr int kStepHz = 40;
constexpr int kFineSteps = hal::kBinHz / kStepHz;
constexpr std::array kEdgesMs{-7, 0, 7};
constexpr double kLagM = hal::kLagChips * gnss::kChipM;
constexpr double kPlaceStepM = 200;
constexpr double kTimeStepS = 0.3;
// Those steps and an oscillator's ramp leave about this share of the power.
constexpr double kFoundShare = 0.4;
constexpr std::size_t kMostFinds = 16;
constexpr std::size_t kMostSatellites = 8;
constexpr int kLags = hal::kSamplesPerMs;

using Profile = Eigen::Array<float, kLags, 1>;

// The blocks that all guesses of the frequency share, for one guess of the bits' edges.
struct Blocks {
  int edge_ms = 0;
  std::vector<std::vector<std::vector<hal::Replica>>> by_piece;  // and then by satellite
};

// The guesses that only shift the scanned profiles.
struct Lattice {
  std::vector<State> places;
  std::vector<std::vector<int>> place_lags;  // for each place, by satellite
  std::vector<double> drifts_m_s;            // of the code against the carrier, which a tuner's offset gives
  double drift_step_m_s = 0;
};

struct Cell {
  float sum = -INFINITY;
  State state = State::Zero();
  int edge_ms = 0;
};

std::vector<double> steps_within(double limit, double step) {
  const int most = static_cast<int>(std::ceil(limit / step - 0.5));
  std::vector<double> values;
  for (int k = -most; k <= most; ++k) values.push_back(k * step);
  return values;
}

// The highest GPS satellites, as indices into the sky.
std::vector<std::size_t> searched(const device::Sky& sky) {
  std::vector<std::size_t> chosen;
  for (std::size_t s = 0; s < sky.size(); ++s) {
    if (sky[s].id.system == gnss::System::kGps) chosen.push_back(s);
  }
  std::ranges::sort(chosen, std::greater(), [&](std::size_t s) { return sky[s].direction.z(); });
  chosen.resize(std::min(chosen.size(), kMostSatellites));
  return chosen;
}

Lattice make_lattice(const Site& site, const device::Sky& sky, int seconds) {
  Lattice lattice;
  const std::vector<double> sides_m = steps_within(site.position_limit_m, kPlaceStepM);
  for (const double late_s : steps_within(site.time_limit_s, kTimeStepS)) {
    for (const double east_m : sides_m) {
      for (const double north_m : sides_m) {
        if (std::hypot(east_m, north_m) > site.position_limit_m + kPlaceStepM / 2) continue;
        State& place = lattice.places.emplace_back(State::Zero());
        place.head<4>() << east_m, north_m, 0, late_s;
        std::vector<int>& lags = lattice.place_lags.emplace_back();
        for (const std::size_t s : searched(sky)) {
          const double advance_m = sky[s].direction.dot(place.head<3>()) - sky[s].rate_m_s * late_s;
          lags.push_back(static_cast<int>(std::lround(advance_m / kLagM)));
        }
      }
    }
  }
  // Half a step moves the ends of the search by half a lag.
  lattice.drift_step_m_s = 2 * kLagM / seconds;
  lattice.drifts_m_s = steps_within(site.tuner_limit_hz * gnss::kWavelengthM, lattice.drift_step_m_s);
  return lattice;
}

Blocks make_blocks(const Site& site, int seconds, int edge_ms) {
  Blocks blocks{edge_ms, {}};
  for (int number = 0; number < seconds; ++number) {
    const Second second(site, number, State::Zero(), edge_ms);
    for (int piece = 0; piece < kPieces; ++piece) {
      auto& satellites = blocks.by_piece.emplace_back();
      for (const std::size_t s : searched(second.sky())) satellites.push_back(second.blocks(s, piece));
    }
  }
  return blocks;
}

// sum[k] += profile[k + lags], around the code's period.
void add_shifted(const float* profile, long lags, Profile& sum) {
  const auto split = static_cast<Eigen::Index>((lags % kLags + kLags) % kLags);
  sum.head(kLags - split) += Eigen::Map<const Eigen::ArrayXf>(profile + split, kLags - split);
  sum.tail(split) += Eigen::Map<const Eigen::ArrayXf>(profile, split);
}

// One edge, at carriers that lie whole kilohertz apart and so share the blocks' spectra.
class Comb {
 public:
  Comb(const Blocks& blocks, const Lattice& lattice, std::vector<double> carriers_hz)
      : blocks_(blocks),
        lattice_(lattice),
        carriers_hz_(std::move(carriers_hz)),
        satellites_(blocks.by_piece.front().size()),
        pieces_(blocks.by_piece.size()),
        profiles_(carriers_hz_.size() * satellites_ * pieces_) {}

  void scan(Playback& playback) {
    for (std::size_t piece = 0; piece < pieces_; ++piece) {
      for (std::size_t s = 0; s < satellites_; ++s) {
        for (std::size_t c = 0; c < carriers_hz_.size(); ++c) {
          std::vector<hal::Replica> replicas = blocks_.by_piece[piece][s];
          for (std::size_t b = 0; b < replicas.size(); ++b)
            shift(replicas[b], carriers_hz_[c], start_s(piece) + static_cast<double>(b) * gnss::kBitS);
          playback.holding(replicas).scan(replicas, profile(c, s, piece));
        }
      }
    }
  }

  Cell best() {
    Cell best{.edge_ms = blocks_.edge_ms};
    const double pivot_s = start_s(pieces_) / 2 + start_s(0) / 2;
    std::vector<Profile> sums(satellites_);
    for (std::size_t c = 0; c < carriers_hz_.size(); ++c) {
      for (const double drift_m_s : lattice_.drifts_m_s) {
        for (std::size_t s = 0; s < satellites_; ++s) {
          sums[s].setZero();
          for (std::size_t piece = 0; piece < pieces_; ++piece) {
            const double since_s = (start_s(piece) + start_s(piece + 1)) / 2 - pivot_s;
            add_shifted(profile(c, s, piece).data(), std::lround(drift_m_s * since_s / kLagM), sums[s]);
          }
        }
        if (!try_places(sums, best)) continue;
        best.state[kClockM] -= drift_m_s * pivot_s;
        best.state[kCarrierHz] = carriers_hz_[c];
        best.state[kTunerHz] = -drift_m_s / gnss::kWavelengthM;
      }
    }
    return best;
  }

 private:
  // From the middle of the first second, at which a state holds.
  static double start_s(std::size_t piece) { return static_cast<double>(piece) / kPieces - device::kMiddleS; }

  static void shift(hal::Replica& replica, double hz, double since_s) {
    replica.doppler_hz += hz;
    const double chips = replica.code_phase_chips + hz * gnss::kWavelengthM * since_s / gnss::kChipM;
    replica.code_phase_chips = std::fmod(chips + gnss::kCodeChips, gnss::kCodeChips);
  }

  hal::LagProfile& profile(std::size_t carrier, std::size_t satellite, std::size_t piece) {
    return profiles_[(carrier * satellites_ + satellite) * pieces_ + piece];
  }

  // Whether any place and clock beats `best`, which then takes them.
  bool try_places(std::span<const Profile> sums, Cell& best) const {
    const float before = best.sum;
    Profile all;
    for (std::size_t p = 0; p < lattice_.places.size(); ++p) {
      all.setZero();
      for (std::size_t s = 0; s < satellites_; ++s)
        add_shifted(sums[s].data(), lattice_.place_lags[p][s], all);
      if (all.maxCoeff() <= best.sum) continue;
      int lag = 0;
      best.sum = all.maxCoeff(&lag);
      best.state = lattice_.places[p];
      best.state[kClockM] = std::remainder(lag, kLags) * kLagM;
    }
    return best.sum > before;
  }

  const Blocks& blocks_;
  const Lattice& lattice_;
  std::vector<double> carriers_hz_;
  std::size_t satellites_;
  std::size_t pieces_;
  std::vector<hal::LagProfile> profiles_;
};

std::vector<hal::Sample> read_start(const Site& site, int seconds) {
  recording::Reader reader(site.samples, [](const std::string& /*given on the first reading*/) {});
  std::vector<hal::Sample> samples;
  std::array<hal::Sample, kLags> frame{};
  while (reader.next_frame() < seconds * 1000 + 2 * hal::kMsPerBlock && reader.read_frame(frame))
    samples.insert(samples.end(), frame.begin(), frame.end());
  return samples;
}

NextFrame frames_in(std::span<const hal::Sample> samples) {
  return [samples](std::span<hal::Sample> frame) mutable {
    if (samples.empty()) return false;
    std::memcpy(frame.data(), samples.data(), frame.size_bytes());
    samples = samples.subspan(frame.size());
    return true;
  };
}

// Each comb's carriers, with at most so many that its profiles stay under about 60 MB.
std::vector<std::vector<double>> combs_within(double limit_hz) {
  constexpr std::size_t kMostTeeth = 10;
  const std::vector<double> all_hz = steps_within(limit_hz, kStepHz);
  std::vector<std::vector<double>> combs;
  for (std::size_t first = 0; first < std::min<std::size_t>(kFineSteps, all_hz.size()); ++first) {
    for (std::size_t k = first; k < all_hz.size(); k += kFineSteps) {
      if (k / kFineSteps % kMostTeeth == 0) combs.emplace_back();
      combs.back().push_back(all_hz[k]);
    }
  }
  return combs;
}

// The mean power that noise passes as rarely as a Gaussian passes `sigmas`, by Wilson and Hilferty.
double noise_reach(double sigmas, double blocks) {
  return std::pow(1 - 1 / (9 * blocks) + sigmas / (3 * std::sqrt(blocks)), 3) - 1;
}

State sigmas_of(const Site& site, const Lattice& lattice, int seconds) {
  // A warm TCXO's frequency ramps by about this much.
  constexpr double kRampSigmaHzS = 3;
  constexpr double kUpSigmaM = 50;
  const double place_m = std::min(site.position_limit_m, 2 * kPlaceStepM) / 2;
  State sigmas;
  sigmas << place_m, place_m, kUpSigmaM, std::min(site.time_limit_s, 2 * kTimeStepS) / 2, kLagM,
      std::hypot(kStepHz / 2.0, kRampSigmaHzS * seconds / 2),
      std::min(site.tuner_limit_hz, lattice.drift_step_m_s / gnss::kWavelengthM / 2) + 1, kRampSigmaHzS;
  return sigmas;
}

}  // namespace

Finds search(const Site& site, int seconds) {
  const std::vector<hal::Sample> samples = read_start(site, seconds);
  const device::Sky sky = Second(site, 0, State::Zero(), 0).sky();
  const Lattice lattice = make_lattice(site, sky, seconds);
  const double limit_hz = site.frequency_limit_ppm * 1e-6 * gnss::kCarrierHz + site.tuner_limit_hz;
  const std::vector<std::vector<double>> combs = combs_within(limit_hz);
  std::vector<Blocks> edges;
  edges.reserve(kEdgesMs.size());
  for (const int edge_ms : kEdgesMs) edges.push_back(make_blocks(site, seconds, edge_ms));

  std::vector<Cell> cells(combs.size() * edges.size());
  std::atomic<std::size_t> next = 0;
  const auto work = [&] {
    for (std::size_t job = next++; job < cells.size(); job = next++) {
      Playback playback(frames_in(samples), hal::Band::kNarrow, {});
      Comb comb(edges[job % edges.size()], lattice, combs[job / edges.size()]);
      comb.scan(playback);
      cells[job] = comb.best();
    }
  };
  std::vector<std::future<void>> workers(site.threads);
  for (std::future<void>& worker : workers) worker = std::async(std::launch::async, work);
  for (std::future<void>& worker : workers) worker.get();
  std::ranges::sort(cells, std::greater(), &Cell::sum);
  cells.resize(std::min(cells.size(), kMostFinds));

  constexpr double kFalseFinds = 1e-4;
  double held_s = 0;
  for (std::size_t first = 0; first < samples.size(); first += kLags) {
    const bool is_searched =
        static_cast<double>(first) < (seconds - site.samples.start->fraction) * hal::kSampleRateHz;
    if (is_searched && !is_gap(std::span(samples).subspan(first, kLags))) held_s += 1e-3;
  }
  const double blocks = std::max(held_s / gnss::kBitS, 1.0) * static_cast<double>(searched(sky).size());
  const double tried = (2 * limit_hz / kStepHz + 1) * kEdgesMs.size() * kLags *
                       static_cast<double>(lattice.places.size() * lattice.drifts_m_s.size());
  const double sure_power = noise_reach(std::sqrt(2 * std::log(tried / kFalseFinds)), blocks);
  Finds finds{{}, noise_reach(std::sqrt(2 * std::log(tried)) + 1, blocks) / kFoundShare};
  for (const Cell& cell : cells) {
    finds.best_first.push_back({cell.state, sigmas_of(site, lattice, seconds), cell.edge_ms,
                                cell.sum / blocks / kFoundShare, cell.sum / blocks > sure_power});
  }
  return finds;
}

}  // namespace canopy::survey
