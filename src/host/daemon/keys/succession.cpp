#include "daemon/keys/succession.h"

#include <algorithm>

namespace canopy::daemon {
namespace {

using List = const link::Membership*;

bool continues(List later, List earlier) {
  return later->knows_generation(earlier->generations.back().number);
}

// A list that another continues has nothing to add: its roll may have been cancelled since.
std::vector<List> ends_of_branches(const link::Membership& own, std::span<const List> devices) {
  std::vector<List> ends{&own};
  for (const List list : devices) {
    if (std::ranges::any_of(ends, [&](List end) { return continues(end, list); })) continue;
    std::erase_if(ends, [&](List end) { return continues(list, end); });
    // The folder's own stays last.
    ends.insert(std::ranges::find(ends, &own), list);
  }
  return ends;
}

}  // namespace

std::uint32_t term_in(std::span<const link::Term> terms, const link::PublicKey& key) {
  const auto term = std::ranges::find(terms, key, &link::Term::key);
  return term == terms.end() ? 0 : term->number;
}

const link::Generation& in_force(const link::Membership& list, std::uint32_t second) {
  return list.generations.back().from_second <= second ? list.generations.back() : list.generations.front();
}

Succession succession_of(const link::Membership& own, std::span<const List> devices,
                         std::span<const link::Term> terms, std::uint32_t now_second) {
  const std::vector<List> ends = ends_of_branches(own, devices);
  const auto knows_current = [&](List list, List other) {
    return list->knows_generation(in_force(*other, now_second).number);
  };
  // Where each has left the other's behind, or neither has, the first stands: that is what devices use.
  const auto standing = [&](List list) {
    const auto has_left_it = [&](List end) { return knows_current(end, list) && !knows_current(list, end); };
    return std::pair(std::ranges::none_of(ends, has_left_it),
                     term_in(terms, in_force(*list, now_second).issuer));
  };
  const auto newest_term = [&](List list) { return term_in(terms, list->generations.back().issuer); };
  Succession found{ends.size() == 1 ? ends.front() : nullptr,
                   in_force(*std::ranges::max(ends, {}, standing), now_second),
                   std::ranges::max(ends, {}, newest_term)->generations.back().issuer};
  for (const List list : ends) {
    const link::Generation& next = list->generations.back();
    if (next.issuer != in_force(*list, now_second).issuer)
      found.key_ends_at = std::min(found.key_ends_at, next.from_second);
  }
  return found;
}

}  // namespace canopy::daemon
