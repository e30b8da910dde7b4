// One hop: compact slices to the nearest peers on the ring, or every complex tap of every bit to everyone.
#include "stage.h"

namespace canopy::sharing {
namespace {

using Shared = std::shared_ptr<const Bytes>;

void fuse(const Stage& stage, int own, const std::map<int, device::Grid>& grids, Tally& tally) {
  std::vector<device::Contribution> contributions;
  std::vector<const device::Contribution*> pointers;
  contributions.reserve(grids.size());
  for (const auto& [from, grid] : grids) {
    pointers.push_back(&contributions.emplace_back(
        device::shift_grid({static_cast<DeviceId>(from + 1), stage.epoch()}, grid,
                           stage.alignment(own, from, grid.reference), stage.member(own).sky)));
  }
  const device::Gated gated = device::gate(pointers, stage.member(own).sky);
  tally.errors_m.push_back(stage.error_m(own, gated.joint));
  tally.pooled += static_cast<double>(gated.kept.size());
}

class Direct : public Scheme {
  void run_second(const Stage& stage, Air& air, Tally& tally) override {
    constexpr int kEachSide = 29;
    constexpr std::size_t kFraming = 4;
    const std::vector<int>& roster = stage.roster();
    const int count = static_cast<int>(roster.size());
    for (int from = 0; from < stage.size(); ++from) {
      if (!stage.alive(from, stage.second())) continue;
      Bytes body = device::encode_grid(stage.member(from).grid);
      body.resize(body.size() + kReportBytes + kFraming);
      const Shared shared = std::make_shared<Bytes>(std::move(body));
      const int place = static_cast<int>(std::ranges::lower_bound(roster, from) - roster.begin());
      for (int k = 0; k < count; ++k) {
        const int apart = std::abs(k - place);
        if (count <= 2 * kEachSide + 2 || std::min(apart, count - apart) <= kEachSide)
          air.send(from, roster[k], kLastSendS, shared);
      }
    }
    const Air::Arrivals arrivals = air.deliver(kFuseS);
    const double start_s = cpu_s();
    for (int own = 0; own < stage.size(); ++own) {
      if (!stage.observes(own) || !stage.alive(own, stage.second() - 2)) continue;
      std::map<int, device::Grid> grids;
      for (const auto& [from, body] : arrivals[own]) {
        seal_and_open(*body);
        if (auto grid = device::decode_grid(ByteView(*body).first(body->size() - kReportBytes - kFraming),
                                            stage.epoch())) {
          grids[from] = std::move(*grid);
        }
      }
      fuse(stage, own, grids, tally);
    }
    tally.observer_s += cpu_s() - start_s;
  }
};

class AllToAll : public Scheme {
  static constexpr float kStep = 0.1F;

  static Shared encode(const Stage::Member& member, std::size_t s) {
    Bytes body;
    ByteWriter out(body);
    device::write_reference(out, member.reference);
    out.put(static_cast<std::uint8_t>(member.tracks[s].prn));
    out.put(member.grid.slices[s].level);
    const auto put = [&](std::complex<float> value) {
      out.put(saturate<std::int8_t>(value.real() / kStep));
      out.put(saturate<std::int8_t>(value.imag() / kStep));
    };
    for (const device::Block& block : member.tracks[s].blocks) {
      std::ranges::for_each(block.taps, put);
      put(block.quarters[0] + block.quarters[1]);
    }
    return std::make_shared<Bytes>(std::move(body));
  }

  static void decode(ByteView body, Epoch epoch, device::Grid& grid) {
    ByteReader in(body);
    grid.reference = device::read_reference(in, epoch);
    device::Track track{in.get<std::uint8_t>(), {}};
    const auto level = in.get<float>();
    const auto get = [&] {
      const float real = in.get<std::int8_t>();
      return kStep * std::complex<float>(real, in.get<std::int8_t>());
    };
    while (in.remaining() > 0) {
      device::Block& block = track.blocks.emplace_back();
      block.fill = 1;
      std::ranges::generate(block.taps, get);
      block.quarters[0] = get();
      block.quarters[2] = block.taps[hal::kPromptTap] - block.quarters[0];
    }
    const device::Grid part = device::slice_tracks(grid.reference, {&track, 1});
    grid.looks = part.looks;
    grid.slices.emplace_back(part.slices.at(0)).level = level;
  }

  void run_second(const Stage& stage, Air& air, Tally& tally) override {
    for (int from = 0; from < stage.size(); ++from) {
      if (!stage.alive(from, stage.second())) continue;
      for (std::size_t s = 0; s < stage.member(from).tracks.size(); ++s) {
        const Shared body = encode(stage.member(from), s);
        for (const int to : stage.roster()) air.send(from, to, kLastSendS, body);
      }
    }
    const Air::Arrivals arrivals = air.deliver(kFuseS);
    const double start_s = cpu_s();
    for (int own = 0; own < stage.size(); ++own) {
      if (!stage.observes(own) || !stage.alive(own, stage.second() - 2)) continue;
      std::map<int, device::Grid> grids;
      for (const auto& [from, body] : arrivals[own]) {
        seal_and_open(*body);
        decode(*body, stage.epoch(), grids[from]);
      }
      fuse(stage, own, grids, tally);
    }
    tally.observer_s += cpu_s() - start_s;
  }
};

}  // namespace

std::unique_ptr<Scheme> make_direct() { return std::make_unique<Direct>(); }
std::unique_ptr<Scheme> make_all_to_all() { return std::make_unique<AllToAll>(); }

}  // namespace canopy::sharing
