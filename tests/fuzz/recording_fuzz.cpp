// Any bytes, as SigMF metadata, as a SnapperGPS file and as samples, are read or refused with an InputError.
#include <fmt/format.h>

#include "recording/reader.h"
#include "recording/sigmf.h"
#include "recording/snapper.h"
#include "recording/wav.h"

namespace canopy::recording {
namespace {

void ignore(const std::string& /*warning*/) {}

void read_as_samples(ByteView input) {
  constexpr std::array kValues = {"i1", "u2", "s2_be", "i8", "u8", "i16", "u16_be", "i32", "f32", "f64_be"};
  if (input.size() < 5) return;
  Description description;
  description.format = {
      parse_sample_type(fmt::format("{}{}", "cr"[input[0] % 2], kValues[input[0] / 2 % kValues.size()])),
      kLeastRateHz + input[1] * 4000.0, input[2] * 1e3, input[3] % 2 == 0};
  Bytes bytes;
  while (bytes.size() < 40'000) bytes.insert(bytes.end(), input.begin() + 4, input.end());
  Reader reader(description, bytes, ignore);
  reader.skip_to(input[3] / 64);
  std::array<hal::Sample, hal::kSamplesPerMs> frame;
  while (reader.next_frame() < 5 && reader.read_frame(frame)) {
  }
}

template <typename Action>
void attempt(Action action) {
  try {
    action();
  } catch (const InputError&) {
  }
}

}  // namespace
}  // namespace canopy::recording

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace canopy::recording;
  const std::string_view text(reinterpret_cast<const char*>(data), size);
  attempt([&] { parse_sigmf(text, "absent/made.sigmf-meta", {}, ignore); });
  attempt([&] { parse_wav({data, size}, size, "made.wav", ignore); });
  attempt([&] { parse_snapper(text, "made.json"); });
  attempt([&] { read_as_samples({data, size}); });
  return 0;
}
