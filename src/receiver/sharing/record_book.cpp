#include "sharing/record_book.h"

#include <sodium.h>

#include <utility>

#include "correlation/sky.h"

namespace canopy::device {
namespace {

constexpr double kStepM = Basis::kPredictionStepM;
constexpr double kPeriodM = kStepM * (1U << Basis::kPredictionBits);
constexpr float kUnknownM = std::numeric_limits<float>::infinity();

// All that a prediction depends on.
void put_record(ByteWriter& out, const gnss::Ephemeris& r) {
  for (const gnss::GpsTime& time : {r.toe, r.toc}) {
    out.put(time.seconds);
    out.put(time.fraction);
  }
  for (const double term :
       {r.af0,       r.af1,  r.af2, r.tgd, r.sqrt_a, r.e,   r.i0,  r.omega0, r.omega, r.m0,         r.delta_n,
        r.omega_dot, r.idot, r.cuc, r.cus, r.crc,    r.crs, r.cic, r.cis,    r.a_dot, r.delta_n_dot})
    out.put(term);
}

// Equal records differ by the rounding alone, which is left out.
float offset_m(double senders_m, double own_m) {
  const double apart_m = std::remainder(senders_m - own_m, kPeriodM);
  if (std::isnan(apart_m)) return kUnknownM;
  return std::abs(apart_m) <= kStepM / 2 ? 0 : static_cast<float>(apart_m);
}

std::vector<double> stated_ranges_m(const Grid& grid) {
  std::vector<double> ranges_m;
  ranges_m.reserve(grid.slices.size());
  for (const Slice& slice : grid.slices) ranges_m.push_back(slice.prediction * kStepM);
  return ranges_m;
}

}  // namespace

Predictor::Predictor(File file, Epoch epoch) : file_(std::move(file)), epoch_(epoch) {
  for (const gnss::Ephemeris* record : gnss::select_ephemerides(*file_, {epoch, kMiddleS}))
    records_[record->id().index()] = record;
}

// The epoch is hashed too, so that two files do not go on sharing a digest.
std::optional<std::uint16_t> Predictor::digest(const Grid& grid) const {
  if (last_digest_ && std::ranges::equal(grid.slices, last_satellites_, {}, &Slice::id)) return last_digest_;
  Bytes bytes;
  ByteWriter out(bytes);
  out.put(epoch_);
  for (const auto& terms : {file_->ionosphere.alpha, file_->ionosphere.beta}) {
    for (const double term : terms) out.put(term);
  }
  for (const Slice& slice : grid.slices) {
    const gnss::Ephemeris* const record = records_[slice.id.index()];
    if (record == nullptr) return std::nullopt;
    put_record(out, *record);
  }
  constexpr std::array<std::uint8_t, crypto_shorthash_KEYBYTES> kKey{};
  std::array<std::uint8_t, crypto_shorthash_BYTES> hash{};
  crypto_shorthash(hash.data(), bytes.data(), bytes.size(), kKey.data());
  last_satellites_.clear();
  std::ranges::transform(grid.slices, std::back_inserter(last_satellites_), &Slice::id);
  return last_digest_ = static_cast<std::uint16_t>(BitReader(hash).get(Basis::kDigestBits));
}

std::vector<double> Predictor::ranges_m(const Grid& grid) const {
  const Viewpoint viewpoint(grid.reference);
  std::vector<double> ranges_m;
  ranges_m.reserve(grid.slices.size());
  for (const Slice& slice : grid.slices) {
    const gnss::Ephemeris* const record = records_[slice.id.index()];
    const auto satellite = record != nullptr ? viewpoint.see(*record, file_->ionosphere) : std::nullopt;
    ranges_m.push_back(satellite ? satellite->pseudorange_m : NAN);
  }
  return ranges_m;
}

void RecordBook::receive(const gnss::NavigationData& navigation) {
  next_file_ = std::make_shared<const gnss::NavigationData>(gnss::vetted(navigation));
}

bool RecordBook::begin(Epoch epoch) {
  for (int* left : {&renewed_epochs_, &differing_epochs_, &asked_epochs_}) *left = std::max(*left - 1, 0);
  const bool is_renewed = next_file_ != nullptr;
  if (is_renewed) {
    former_file_ = std::exchange(file_, std::exchange(next_file_, nullptr));
    renewed_epochs_ = kMemoryEpochs;
  }
  present_ = Predictor(file_, epoch);
  former_.reset();
  if (renewed_epochs_ > 0 && !former_file_->ephemerides.empty()) former_.emplace(former_file_, epoch);
  return is_renewed;
}

void RecordBook::state_basis(Grid& grid) const {
  const std::optional<std::uint16_t> digest = present_.digest(grid);
  // Peers that have not renewed their file would lose this grid if it waited for them to ask.
  const bool has_changed = former_ && former_->digest(grid) != digest;
  grid.basis = {digest.value_or(0), needs_predictions() || asked_epochs_ > 0 || has_changed};
  if (!grid.basis.has_predictions) return;
  const std::vector<double> ranges_m = present_.ranges_m(grid);
  for (std::size_t s = 0; s < ranges_m.size(); ++s) {
    const double within_m = ranges_m[s] - kPeriodM * std::floor(ranges_m[s] / kPeriodM);
    grid.slices[s].prediction = saturate<std::uint32_t>(within_m / kStepM) % (1U << Basis::kPredictionBits);
  }
}

void RecordBook::compare(Grid& grid) {
  const bool is_same = present_.digest(grid) == grid.basis.digest;
  if (!is_same) differing_epochs_ = kMemoryEpochs;
  // Stated ranges do not rest on the digest, which two files can share by chance.
  if (is_same && !grid.basis.has_predictions) return;
  grid.record_offsets_m.assign(grid.slices.size(), kUnknownM);
  if (!grid.basis.has_predictions && !(former_ && former_->digest(grid) == grid.basis.digest)) return;
  const std::vector<double> senders_m =
      grid.basis.has_predictions ? stated_ranges_m(grid) : former_->ranges_m(grid);
  std::ranges::transform(senders_m, present_.ranges_m(grid), grid.record_offsets_m.begin(), offset_m);
}

}  // namespace canopy::device
