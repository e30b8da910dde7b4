#include "device/replay.h"

#include <fmt/format.h>

#include "device/fix.h"

namespace canopy::device {
namespace {

constexpr std::uint8_t kFormat = 1;

struct Record {
  Setting setting;
  std::vector<std::pair<hal::GridId, Alignment>> grids;
};

// Names each field once, for writing and for reading.
template <typename Archive>
void visit_record(Archive& archive, Record& record) {
  const auto fields = [&](auto&... values) { (archive.field(values), ...); };
  Setting& setting = record.setting;
  Reference& reference = setting.reference;
  fields(setting.self, reference.epoch, reference.middle, reference.clock_rate, reference.ecef,
         reference.velocity_m_s, setting.velocity_m_s, setting.travel_m, setting.priors.time_limit_s);
  double up_m = setting.priors.up_m.value_or(NAN);
  fields(up_m, setting.geometry.expected_m2, setting.geometry.overbound_m2, setting.geometry.ambiguity_m,
         setting.geometry.vertical_sigma_m, setting.most_confidence, setting.least_bound_m);
  if (!std::isnan(up_m)) setting.priors.up_m = up_m;
  archive.length(setting.sky);
  for (Satellite& s : setting.sky)
    fields(s.id.system, s.id.prn, s.direction, s.pseudorange_m, s.rate_m_s, s.ionosphere_m);
  archive.length(record.grids);
  for (auto& [id, a] : record.grids) {
    fields(id.device, id.epoch, id.part, a.position_m, a.clock_m, a.late_s, a.velocity_m_s, a.clock_rate,
           a.sigma_m);
  }
}

struct Writer {
  ByteWriter out;
  template <typename T>
  void field(T& value) {
    if constexpr (std::is_enum_v<T>) {
      out.put(static_cast<std::uint8_t>(value));
    } else if constexpr (std::is_arithmetic_v<T>) {
      out.put(value);
    } else {
      for (const double element : value.reshaped()) out.put(element);
    }
  }
  template <typename T>
  void length(std::vector<T>& list) {
    out.put(static_cast<std::uint8_t>(list.size()));
  }
};

struct Reader {
  ByteReader in;
  template <typename T>
  void field(T& value) {
    if constexpr (std::is_enum_v<T>) {
      value = static_cast<T>(in.get<std::uint8_t>() % gnss::kSystems.size());
    } else if constexpr (std::is_arithmetic_v<T>) {
      value = in.get<T>();
    } else {
      for (double& element : value.reshaped()) element = in.get<double>();
    }
  }
  template <typename T>
  void length(std::vector<T>& list) {
    list.resize(in.get<std::uint8_t>());
  }
};

// A record with its grids read back and shifted.
class Replay {
 public:
  Replay(ByteView alignment, std::span<const hal::GridId> grids, const GridLookup& lookup) {
    Reader reader{ByteReader(alignment)};
    const auto format = reader.in.get<std::uint8_t>();
    if (format != kFormat) throw InputError(fmt::format("the alignment has unknown format {}", format));
    visit_record(reader, record_);
    if (!reader.in.ok() || reader.in.remaining() != 0 || setting().sky.size() > kMaxSatellites) {
      throw InputError("the alignment record is damaged");
    }
    if (!std::ranges::is_permutation(grids, record_.grids, {}, {},
                                     &std::pair<hal::GridId, Alignment>::first)) {
      throw InputError("the alignment was recorded for other grids than the fix names");
    }
    contributions_.reserve(record_.grids.size());
    for (const auto& [id, shift] : record_.grids) {
      const std::optional<Grid> grid = decode_grid(lookup(id), id.epoch);
      if (!grid) throw InputError(fmt::format("grid {}/{}/{} is malformed", id.device, id.epoch, id.part));
      all_.push_back(&contributions_.emplace_back(shift_grid(id, *grid, shift, setting().sky)));
    }
  }

  const Setting& setting() const { return record_.setting; }
  Contributions all() const { return all_; }

 private:
  Record record_;
  std::vector<Contribution> contributions_;
  std::vector<const Contribution*> all_;
};

std::vector<double> sample_image(const JointImage& image, std::span<const double> delays_m) {
  std::vector<double> values;
  if (image.noise_sigma == 0) return values;
  for (const double delay_m : delays_m)
    values.push_back(image.shape->value_weights(-delay_m).dot(image.taps) / image.noise_sigma);
  return values;
}

}  // namespace

Bytes record_alignment(const Setting& setting, Contributions contributions) {
  Record record{setting, {}};
  for (const Contribution* c : contributions) record.grids.emplace_back(c->id, c->alignment);
  Bytes bytes{kFormat};
  Writer writer{ByteWriter(bytes)};
  visit_record(writer, record);
  return bytes;
}

std::optional<hal::Fix> recompute_fix(ByteView alignment, std::span<const hal::GridId> grids,
                                      const GridLookup& lookup) {
  const Replay replay(alignment, grids, lookup);
  const Setting& setting = replay.setting();
  const Joint joint = join(replay.all(), setting.sky.size());
  const std::optional<Solution> solution = solve_position(setting.sky, joint.images, setting.priors);
  if (!solution) return std::nullopt;
  return make_fix(setting, replay.all(), joint, *solution);
}

std::vector<ImagePair> recompute_images(ByteView alignment, std::span<const hal::GridId> grids,
                                        const GridLookup& lookup) {
  constexpr int kPointsPerTap = 5;
  const Replay replay(alignment, grids, lookup);
  const Setting& setting = replay.setting();
  std::vector<const Contribution*> own;
  std::ranges::copy_if(replay.all(), std::back_inserter(own),
                       [&](const Contribution* c) { return c->id.device == setting.self; });
  const Joint solo = join(own, setting.sky.size());
  const Joint joint = join(replay.all(), setting.sky.size());
  std::vector<double> delays_m;
  for (int i = -hal::kPromptTap * kPointsPerTap; i <= hal::kPromptTap * kPointsPerTap; ++i) {
    delays_m.push_back(i * kTapM / kPointsPerTap);
  }
  std::vector<ImagePair> pairs;
  for (std::size_t s = 0; s < setting.sky.size(); ++s) {
    if (joint.images[s].noise_sigma == 0) continue;
    pairs.push_back({setting.sky[s].id.prn, delays_m, sample_image(solo.images[s], delays_m),
                     sample_image(joint.images[s], delays_m)});
  }
  return pairs;
}

}  // namespace canopy::device
