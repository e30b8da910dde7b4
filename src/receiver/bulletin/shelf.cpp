#include "bulletin/shelf.h"

#include <utility>

#include "bulletin/orbits.h"

namespace canopy::bulletin {
namespace {

// It ends a state that has marks. As a float it is not a number, and the rest of a state ends in a number or
// in another tag.
constexpr std::uint32_t kMarksTag = 0xFFC0'0B01;

template <typename Content>
bool hold(Dated<Content>& held, const Label& label, std::optional<Content> content) {
  if (!content) return false;
  held = {label, std::make_shared<const Content>(std::move(*content))};
  return true;
}

}  // namespace

void Shelf::set_keyring(link::Keyring keyring) {
  keyring_ = std::move(keyring);
  has_signers_ = names_signers(keyring_);
  held_ = {};
  for (const std::shared_ptr<const Item>& item : std::exchange(items_, {})) offer(*item);
}

Shelf::Verdict Shelf::judge(const Label& label) const {
  if (!may_sign(keyring_, label.signer, label.kind)) return Verdict::kUncertified;
  std::size_t places_taken = 0;
  for (const Label& mark : marks_) {
    if (mark.kind != label.kind || mark.issued < label.issued || !may_sign(keyring_, mark.signer, mark.kind))
      continue;
    if (mark.competes_with(label) ? mark.issued > label.issued
                                  : ++places_taken == rules_of(label.kind).most_held)
      return Verdict::kOlder;
  }
  const auto is_as_new = [&](const std::shared_ptr<const Item>& item) {
    return item->label.competes_with(label) && item->label.issued == label.issued;
  };
  return std::ranges::any_of(items_, is_as_new) ? Verdict::kHeld : Verdict::kTaken;
}

bool Shelf::unpack(const Item& item) {
  if (item.label.kind == Kind::kOrbits) return hold(held_.orbits, item.label, decode_orbits(item.content));
  if (item.label.kind == Kind::kVenues) return hold(held_.venues, item.label, decode_venues(item.content));
  return true;
}

// If the kind has no place left, a revoked signer gives way, or else the one that has been silent longest.
void Shelf::mark(const Label& label) {
  const auto drop = [&](Label old) {
    std::erase_if(marks_, [&](const Label& mark) { return mark.competes_with(old); });
    std::erase_if(items_, [&](const auto& item) { return item->label.competes_with(old); });
  };
  drop(label);
  std::vector<Label> others;
  std::ranges::copy_if(marks_, std::back_inserter(others),
                       [&](const Label& mark) { return mark.kind == label.kind; });
  if (others.size() >= rules_of(label.kind).most_held) {
    drop(std::ranges::min(others, {}, [&](const Label& mark) {
      return std::pair(may_sign(keyring_, mark.signer, mark.kind), mark.issued);
    }));
  }
  marks_.push_back(label);
}

Shelf::Verdict Shelf::offer(Item item) {
  if (const Verdict verdict = judge(item.head.label()); verdict != Verdict::kTaken) return verdict;
  const std::optional<Label> label = item.head.verify(keyring_);
  if (!label) return Verdict::kForged;
  item.label = *label;
  if (!unpack(item)) return Verdict::kUnreadable;
  mark(*label);
  if (label->kind != Kind::kAllClear) {
    ++edition_;
    heads_[label->kind] = item.head.bytes();
  }
  const auto kind_of = [](const std::shared_ptr<const Item>& held) { return held->label.kind; };
  items_.insert(std::ranges::upper_bound(items_, label->kind, {}, kind_of),
                std::make_shared<const Item>(std::move(item)));
  held_.all_clears.assign(items_.begin(), std::ranges::upper_bound(items_, Kind::kAllClear, {}, kind_of));
  return Verdict::kTaken;
}

std::vector<Shelf::Outcome> Shelf::offer_file(ByteView file) {
  std::vector<Outcome> outcomes;
  for (const Item& item : split_items(file)) outcomes.push_back({item.label, offer(item)});
  return outcomes;
}

Bytes Shelf::lasting_items() const {
  Bytes file;
  for (const std::shared_ptr<const Item>& item : items_) {
    if (item->label.kind != Kind::kAllClear) item->append_to(file);
  }
  return file;
}

Bytes Shelf::lasting_heads() const {
  Bytes heads;
  for (const auto& [kind, head] : heads_) ByteWriter(heads).put_bytes(head);
  return heads;
}

void Shelf::recall(ByteView heads) {
  ByteReader in(heads);
  while (const std::optional<Head> head = Head::read(in)) {
    if (!wants(head->label()) || !head->verify(keyring_)) continue;
    mark(head->label());
    heads_[head->label().kind] = head->bytes();
  }
  set_keyring(keyring_);  // held() loses what those have replaced
}

void Shelf::append_to(Bytes& state) const {
  if (marks_.empty()) return;
  ByteWriter out(state);
  for (const Label& mark : marks_) put_label(out, mark);
  out.put(static_cast<std::uint8_t>(marks_.size()));
  out.put(kMarksTag);
}

ByteView Shelf::restore(ByteView state) {
  constexpr std::size_t kEndBytes = 1 + sizeof kMarksTag;
  ByteReader end(state.last(std::min(state.size(), kEndBytes)));
  const std::size_t count = end.get<std::uint8_t>();
  const std::size_t bytes = count * kLabelBytes + kEndBytes;
  if (end.get<std::uint32_t>() != kMarksTag || bytes > state.size()) return state;
  ByteReader in(state.last(bytes));
  for (std::size_t k = 0; k < count; ++k) {
    if (const std::optional<Label> label = get_label(in)) mark(*label);
  }
  return state.first(state.size() - bytes);
}

std::string why_refused(const Shelf::Outcome& outcome) {
  const Label& label = outcome.label;
  switch (outcome.verdict) {
    case Shelf::Verdict::kOlder:
      return "it was issued at " + gnss::utc_text({label.issued, 0}) +
             ", and this device has had a later one";
    case Shelf::Verdict::kUncertified:
      return "the member list has no id " + std::to_string(label.signer) + " with the role " +
             link::role_name(rules_of(label.kind).role);
    case Shelf::Verdict::kForged:
      return "its signature does not match the keys of the member list";
    case Shelf::Verdict::kUnreadable:
      return "this release cannot read its " + std::string(rules_of(label.kind).name);
    default:
      return "";
  }
}

}  // namespace canopy::bulletin
