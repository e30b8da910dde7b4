// Two hops. The roster is cut into groups and the sky into shards. For each pair, `replicas` peers, who
// change every epoch, shift and sum the group's slices and send the sum to everyone, with a bitmap of the
// grids in it. A receiver takes one sum for each pair, so no grid counts twice.
#include <utility>

#include "stage.h"

namespace canopy::sharing {
namespace {

constexpr double kFirstSendS = 0.58;
constexpr std::size_t kFraming = 4;
// A hash of the roster that the bitmap refers to, and the receiver's state relative to the sender.
constexpr std::size_t kSumExtraBytes = 4 + 12;

struct Sum {
  int task = 0;
  device::Reference reference;
  int members = 0;
  std::vector<std::pair<device::Slice, float>> slices;  // each with its noise
};

class Relayed : public Scheme {
 public:
  Relayed(int shards, int group_size, int replicas)
      : shards_(shards), group_size_(group_size), replicas_(replicas) {}

  void run_second(const Stage& stage, Air& air, Tally& tally) override {
    groups_ = (static_cast<int>(stage.roster().size()) + group_size_ - 1) / group_size_;
    for (std::size_t place = 0; place < stage.roster().size(); ++place)
      offer(stage, air, static_cast<int>(place));
    const Air::Arrivals offers = air.deliver(kLastSendS);
    for (int task = 0; task < groups_ * shards_; ++task) {
      for (int replica = 0; replica < replicas_; ++replica) {
        const int own = aggregator(stage, task, replica);
        if (!stage.alive(own, stage.second())) continue;
        const double start_s = cpu_s();
        const auto body = std::make_shared<const Bytes>(aggregate(stage, own, task, offers[own]));
        tally.aggregator_s += cpu_s() - start_s;
        for (const int to : stage.roster()) air.send(own, to, kLastSendS, body);
      }
    }
    const Air::Arrivals sums = air.deliver(kFuseS);
    const double start_s = cpu_s();
    for (int own = 0; own < stage.size(); ++own) {
      if (stage.observes(own) && stage.alive(own, stage.second() - 2)) fuse(stage, own, sums[own], tally);
    }
    tally.observer_s += cpu_s() - start_s;
    turn_ += groups_ * shards_ * replicas_;
  }

 private:
  using Inbox = Air::Arrivals::value_type;

  int aggregator(const Stage& stage, int task, int replica) const {
    return stage.roster()[(turn_ + task * replicas_ + replica) % stage.roster().size()];
  }

  void offer(const Stage& stage, Air& air, int place) const {
    const int from = stage.roster()[place];
    if (!stage.alive(from, stage.second())) return;
    for (int shard = 0; shard < shards_; ++shard) {
      device::Grid part = stage.member(from).early_grid;
      part.slices.clear();
      const std::vector<device::Slice>& slices = stage.member(from).early_grid.slices;
      for (std::size_t s = shard; s < slices.size(); s += shards_) part.slices.push_back(slices[s]);
      Bytes body = device::encode_grid(part);
      body.resize(body.size() + kReportBytes + kFraming);
      const auto shared = std::make_shared<const Bytes>(std::move(body));
      for (int replica = 0; replica < replicas_; ++replica) {
        air.send(from, aggregator(stage, place % groups_ * shards_ + shard, replica), kFirstSendS, shared);
      }
    }
  }

  Bytes aggregate(const Stage& stage, int own, int task, const Inbox& inbox) const {
    const Stage::Member& member = stage.member(own);
    std::vector<device::Contribution> contributions;
    std::vector<const device::Contribution*> pointers;
    contributions.reserve(inbox.size());
    for (const auto& [from, body] : inbox) {
      seal_and_open(*body);
      const auto grid =
          device::decode_grid(ByteView(*body).first(body->size() - kReportBytes - kFraming), stage.epoch());
      if (!grid) continue;
      pointers.push_back(&contributions.emplace_back(
          device::shift_grid({static_cast<DeviceId>(from + 1), stage.epoch()}, *grid,
                             stage.alignment(own, from, grid->reference), member.sky)));
    }
    const device::Gated gated = device::gate(pointers, member.sky);

    Bytes bitmap((group_size_ + 7) / 8);
    for (const device::Contribution* kept : gated.kept) {
      const auto place = std::ranges::lower_bound(stage.roster(), static_cast<int>(kept->id.device) - 1) -
                         stage.roster().begin();
      bitmap[place / groups_ / 8] |= 1U << place / groups_ % 8;
    }
    Bytes body(kSumExtraBytes);
    ByteWriter out(body);
    out.put(static_cast<std::uint8_t>(task));
    device::write_reference(out, member.reference);
    out.put_bytes(bitmap);
    for (std::size_t s = 0; s < gated.joint.images.size(); ++s) {
      const device::JointImage& image = gated.joint.images[s];
      if (image.noise_sigma == 0) continue;
      const auto step =
          std::max<std::uint16_t>(saturate<std::uint16_t>(image.taps.cwiseAbs().maxCoeff() * 1e3), 1);
      out.put(static_cast<std::uint8_t>(member.sky[s].prn));
      out.put(step);
      out.put(saturate<std::uint8_t>(image.noise_sigma * 1e3));
      out.put(saturate<std::uint16_t>(image.expected_power * 1e3));
      out.put(saturate<std::int8_t>(image.doppler_hz * 2));
      for (const float tap : image.taps) out.put(saturate<std::int8_t>(tap * 127e3 / step));
    }
    return body;
  }

  Sum decode(ByteView body, Epoch epoch) const {
    ByteReader in(body.subspan(kSumExtraBytes));
    Sum sum;
    sum.task = in.get<std::uint8_t>();
    sum.reference = device::read_reference(in, epoch);
    for (const std::uint8_t bits : in.get_bytes((group_size_ + 7) / 8)) sum.members += std::popcount(bits);
    while (in.remaining() > 0) {
      auto& [slice, noise_sigma] = sum.slices.emplace_back();
      slice.prn = in.get<std::uint8_t>();
      const float step = static_cast<float>(in.get<std::uint16_t>()) / 127e3F;
      noise_sigma = static_cast<float>(in.get<std::uint8_t>()) * 1e-3F;
      slice.level = static_cast<float>(in.get<std::uint16_t>()) * 1e-3F;
      slice.turn =
          std::polar(slice.level, static_cast<float>(kPi * in.get<std::int8_t>() * device::kHalfBlockS));
      for (float& tap : slice.taps) tap = static_cast<float>(in.get<std::int8_t>()) * step;
    }
    return sum;
  }

  void fuse(const Stage& stage, int own, const Inbox& inbox, Tally& tally) const {
    std::map<int, std::pair<int, Sum>> best;  // by task, with its sender
    for (const auto& [from, body] : inbox) {
      seal_and_open(*body);
      Sum sum = decode(*body, stage.epoch());
      auto& held = best[sum.task];
      if (sum.members > held.second.members) held = {from, std::move(sum)};
    }
    const device::Sky& sky = stage.member(own).sky;
    struct Total {
      device::Taps taps = device::Taps::Zero();
      double looks = 0;
      double level = 0;
      int members = 0;
    };
    std::vector<Total> totals(sky.size());
    for (const auto& [task, held] : best) {
      const auto& [from, sum] = held;
      if (sum.members == 0) continue;
      const device::Alignment alignment = stage.alignment(own, from, sum.reference);
      for (const auto& [slice, noise_sigma] : sum.slices) {
        const auto satellite = std::ranges::find(sky, slice.prn, &device::Satellite::prn);
        if (satellite == sky.end()) continue;
        const double shift_m = alignment.clock_m + satellite->direction.dot(alignment.position_m) -
                               satellite->rate_m_s * alignment.late_s;
        const double looks = 1 / square(noise_sigma);
        Total& total = totals[satellite - sky.begin()];
        total.taps += static_cast<float>(looks) * device::shifted(slice.taps, shift_m);
        total.looks += looks;
        total.level += looks * slice.level;
        total.members += sum.members;
      }
    }
    device::Joint joint;
    for (const Total& total : totals) {
      device::JointImage& image = joint.images.emplace_back();
      tally.pooled += static_cast<double>(total.members) / static_cast<double>(sky.size());
      if (total.members == 0) continue;
      device::Contribution all{};
      all.looks = total.looks;
      all.slices[0].usable = true;
      all.slices[0].taps = total.taps / static_cast<float>(total.looks);
      all.slices[0].level = static_cast<float>(total.level / total.looks);
      image = device::join(std::array{&std::as_const(all)}, 1).images[0];
      // The solver takes the sum for one device, whose echoes would not have averaged out.
      const double variance = 1 / device::information(std::max(image.power, 1e-3), total.looks,
                                                      2 * device::kTypicalScatterM2 / total.members);
      image.advance_m2 = {variance, 1.5 * variance};
    }
    tally.errors_m.push_back(stage.error_m(own, joint));
  }

  int shards_;
  int group_size_;
  int replicas_;
  int groups_ = 1;
  int turn_ = 0;
};

}  // namespace

std::unique_ptr<Scheme> make_relayed(int shards, int group_size, int replicas) {
  return std::make_unique<Relayed>(shards, group_size, replicas);
}

}  // namespace canopy::sharing
