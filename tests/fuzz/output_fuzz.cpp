// An output line is refused, or can be written again in every format and put in order.
#include <cstdlib>

#include "client/json.h"
#include "client/sequencer.h"
#include "formats/geojson.h"
#include "formats/nmea.h"
#include "formats/rinex_observations.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace canopy;
  client::Line line;
  try {
    line = client::parse_json({reinterpret_cast<const char*>(data), size});
  } catch (const InputError&) {
    return 0;
  }
  std::string text;
  client::append_json(text, line.output);
  formats::append_nmea(text, line.output);
  formats::GeoJsonWriter geojson;
  geojson.append(text, line.output);
  geojson.finish(text);
  if (line.output.status == hal::Status::kFix) {
    formats::append_rinex_header(text, line.output);
    formats::append_rinex_epoch(text, line.output);
  }

  Epoch last = -1;
  client::Sequencer sequencer(client::kAnyDevice, [&](const hal::Output& output) {
    if (output.epoch <= last) std::abort();
    last = output.epoch;
  });
  sequencer.expect(100, 0);
  sequencer.receive(line.output, {line.due_monotonic_ns.value_or(0), line.due_doubt_ns},
                    [] { return kNsPerSecond; });
  sequencer.advance(3 * kNsPerSecond);
  return 0;
}
