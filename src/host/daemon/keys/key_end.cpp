#include "daemon/keys/key_end.h"

#include <algorithm>

#include "gnss/time.h"

namespace canopy::daemon {

std::string KeyEnd::in_words() const {
  return "this signer needs its new key file, since the operator's key is replaced. From " +
         gnss::utc_text({second, 0}) + ", devices refuse all that the old file signs";
}

void KeyEnd::require_valid_at(std::int64_t now_second) const {
  if (now_second >= second) throw InputError(in_words());
}

std::optional<KeyEnd> end_of(const link::SigningKey& key, const link::Membership& list) {
  const link::Generation& last = list.generations.back();
  if (key.identities.back().first == last.number) return std::nullopt;
  return KeyEnd{std::min(last.from_second, link::kNever - link::kGraceS) + link::kGraceS};
}

}  // namespace canopy::daemon
