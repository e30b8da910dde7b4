#include "check/span.h"

#include <fmt/format.h>

#include <cmath>

#include "base/types.h"

namespace canopy::check {

std::string in_words(const Span& span) {
  if (!span.to_s) return span.from_s ? fmt::format("from {} s", *span.from_s) : "";
  return span.from_s ? fmt::format("from {} to {} s", *span.from_s, *span.to_s)
                     : fmt::format("up to {} s", *span.to_s);
}

void require_seconds(const Span& span) {
  if (!span.has_window(std::ceil(span.from_s.value_or(0))))
    throw InputError(fmt::format("there is no whole second {}: see --from and --to", in_words(span)));
}

}  // namespace canopy::check
