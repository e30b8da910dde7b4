#include "link/guest_terms.h"

#include "base/bits.h"
#include "hal/network.h"
#include "link/sections.h"

namespace canopy::link {
namespace {

constexpr unsigned kRangingBits = 12;
constexpr int kMostRangings = hal::kRangingsPerSecond * kRangingPeriodS;
constexpr unsigned kSpanBits = 10;
constexpr LocalNs kSpanStepNs = 100 * kNsPerMs;
// An instant counts from this long before the stamp's second.
constexpr unsigned kInstantBits = 12;
constexpr int kEarliestMs = -1000;
constexpr int kLatestMs = kEarliestMs + (1 << kInstantBits) - 1;

void put_rangings(BitWriter& out, int rangings) {
  out.put(std::clamp(rangings, 0, kMostRangings), kRangingBits);
}
int get_rangings(BitReader& in) { return std::min(static_cast<int>(in.get(kRangingBits)), kMostRangings); }

void put_span(BitWriter& out, LocalNs span) {
  out.put((std::clamp<LocalNs>(span, 0, kLongestPassNs) + kSpanStepNs - 1) / kSpanStepNs, kSpanBits);
}
LocalNs get_span(BitReader& in) {
  return std::min(static_cast<LocalNs>(in.get(kSpanBits)) * kSpanStepNs, kLongestPassNs);
}

Bytes body_of(SectionType type, ByteView content) {
  Bytes body;
  put_section(body, type, content);
  return body;
}

}  // namespace

Bytes encode_request(const GuestRequest& request) {
  Bytes content;
  BitWriter out(content);
  out.put(request.nonce, 32);
  put_rangings(out, request.rangings);
  out.put_flag(request.wants_messages);
  out.put_flag(request.wants_predictions);
  return body_of(SectionType::kGuestRequest, content);
}

Bytes encode_pass(const GuestPass& pass) {
  Bytes content;
  BitWriter out(content);
  out.put(pass.nonce, 32);
  put_rangings(out, pass.rangings);
  out.put_flag(pass.sends_messages);
  put_span(out, pass.wait_ns);
  put_span(out, pass.lease_ns);
  // An interval that does not fit must not be cut to one that does.
  const GuestPass::Time time = pass.time.value_or(GuestPass::Time{});
  out.put_flag(pass.time && time.least_ms >= kEarliestMs && time.most_ms <= kLatestMs);
  for (const int ms : {time.least_ms, time.most_ms})
    out.put(std::clamp(ms, kEarliestMs, kLatestMs) - kEarliestMs, kInstantBits);
  return body_of(SectionType::kGuestPass, content);
}

std::optional<GuestRequest> decode_request(ByteView content) {
  BitReader in(content);
  const GuestRequest request{static_cast<std::uint32_t>(in.get(32)), get_rangings(in), in.get_flag(),
                             in.get_flag()};
  return in.ok() ? std::optional(request) : std::nullopt;
}

std::optional<GuestPass> decode_pass(ByteView content) {
  BitReader in(content);
  GuestPass pass{.nonce = static_cast<std::uint32_t>(in.get(32)),
                 .rangings = get_rangings(in),
                 .sends_messages = in.get_flag(),
                 .wait_ns = get_span(in),
                 .lease_ns = get_span(in)};
  const bool has_time = in.get_flag();
  const auto get_ms = [&] { return static_cast<int>(in.get(kInstantBits)) + kEarliestMs; };
  const GuestPass::Time time{get_ms(), get_ms()};
  if (!in.ok() || (has_time && time.least_ms > time.most_ms)) return std::nullopt;
  if (has_time) pass.time = time;
  return pass;
}

}  // namespace canopy::link
