#include "bulletin/shelf.h"

#include <utility>

#include "base/safeguard.h"
#include "bulletin/all_clear.h"
#include "bulletin/orbits.h"

namespace canopy::bulletin {
namespace {

// It ends a state that has marks. As a float it is not a number, and the rest of a state ends in a number or
// in another tag.
constexpr std::uint32_t kMarksTag = 0xFFC0'0B01;
// Among the marks, it starts the entry that names their network. Earlier releases pass over it.
constexpr std::uint8_t kNetworkKind = 0xFF;
constexpr std::size_t kMostEarlierMarks = 8;
constexpr std::size_t kMostAside = 6;

template <typename Content>
bool hold(Dated<Content>& held, const Label& label, std::optional<Content> content) {
  if (!content) return false;
  held = {label, std::make_shared<const Content>(std::move(*content))};
  return true;
}

// A range to a rider must never pass for one to a surveyed place, whichever list gave out the id. A revoked
// id may be a rider's too.
void drop_members(Venues& venues, const link::Keyring& keyring) {
  const auto is_member = [&](const Anchor& anchor) {
    return std::ranges::any_of(keyring, [&](const link::Credentials& keys) {
      if (keys.revoked && std::ranges::binary_search(*keys.revoked, anchor.id)) return true;
      const bool has_role = keys.roles && keys.roles->contains(anchor.id);
      return has_role ? keys.roles->at(anchor.id) != link::Role::kAnchor
                      : keys.public_key_of(anchor.id).has_value();
    });
  };
  for (Venue& venue : venues) std::erase_if(venue.anchors.anchors, is_member);
}

}  // namespace

void Shelf::set_keyring(link::Keyring keyring) {
  keyring_ = std::move(keyring);
  has_signers_ = names_signers(keyring_);
  follow_network();
  held_ = latest_ = {};
  for (const std::shared_ptr<const Item>& item : std::exchange(items_, {})) offer(*item);
  use_latest();
}

// Another network may have signers with the same ids.
void Shelf::follow_network() {
  if (keyring_.empty()) return;
  const auto is_same = [&](const link::Credentials& keys) {
    return !network_ || std::equal(network_->begin(), network_->end(), keys.issuer.begin());
  };
  if (std::ranges::none_of(keyring_, is_same)) marks_ = earlier_marks_ = {};
  std::copy_n(keyring_.back().issuer.begin(), kLabelBytes - 1, network_.emplace().begin());
}

void Shelf::set_present(Epoch epoch, bool is_sure) {
  present_ = epoch;
  is_sure_ = is_sure;
  const auto is_wanted = [&](const Item& item) {
    return wants(item.head.label()) && vouch_for(item.head) == Verdict::kTaken;
  };
  std::vector<Item> wanted;
  std::ranges::copy_if(aside_, std::back_inserter(wanted), is_wanted);
  if (is_sure && !aside_.empty()) ++edition_;
  std::erase_if(aside_, [&](const Item& item) { return is_sure || is_wanted(item); });
  for (Item& item : wanted) offer(std::move(item));
}

void Shelf::set_aside(const Item& item) {
  const auto label_of = [](const Item& other) { return other.head.label(); };
  if (is_sure_ || label_of(item).kind == Kind::kAllClear ||
      std::ranges::count(aside_, label_of(item), label_of) > 0 || !item.head.verify(keyring_))
    return;
  aside_.push_back(item);
  std::ranges::sort(aside_, {}, [&](const Item& other) { return label_of(other).issued; });
  if (aside_.size() > kMostAside) aside_.erase(aside_.begin());
}

void Shelf::use_latest() {
  held_.orbits = latest_.orbits;
  held_.venues = latest_.venues;
}

bool Shelf::is_ahead(const Label& label) const {
  return present_ &&
         label.issued > *present_ + (label.kind == Kind::kAllClear ? kAllClearLifeS / 2 : 2 * kMostAheadS);
}

// A clock that is behind makes the newest item seem ahead. One that had expired by then can serve no fix.
bool Shelf::outranks(const Label& current, const Label& ahead) const {
  return is_ahead(ahead) && !is_ahead(current) && current.holds_in(present_.value_or(0)) &&
         (is_sure_ || current.expires <= ahead.issued);
}

bool Shelf::keeps_out(const Label& mark, const Label& label) const {
  return mark.kind == label.kind && mark.issued >= label.issued &&
         may_sign(keyring_, mark.signer, mark.kind) && !outranks(label, mark);
}

Shelf::Verdict Shelf::judge(const Label& label) const {
  if (!may_sign(keyring_, label.signer, label.kind)) return Verdict::kUncertified;
  std::size_t places_taken = 0;
  for (const Label& mark : marks_) {
    if (keeps_out(mark, label) &&
        (mark.competes_with(label) ? mark.issued > label.issued
                                   : ++places_taken == rules_of(label.kind).most_held))
      return Verdict::kOlder;
  }
  for (const Label& mark : earlier_marks_) {
    if (keeps_out(mark, label) && mark.issued > label.issued) return Verdict::kOlder;
  }
  for (const std::shared_ptr<const Item>& item : items_) {
    if (!item->label.competes_with(label)) continue;
    if (item->label.issued == label.issued) return Verdict::kHeld;
    if (outranks(item->label, label)) return Verdict::kAhead;
  }
  return Verdict::kTaken;
}

Shelf::Verdict Shelf::judge_keys(const Label& label, std::optional<Epoch> keys_end) const {
  if (!keys_end) return Verdict::kForged;
  return *keys_end > std::max<Epoch>(label.issued, present_.value_or(0)) ? Verdict::kTaken : Verdict::kEnded;
}

Shelf::Verdict Shelf::vouch_for(const Head& head) const {
  return judge_keys(head.label(), head.verify(keyring_));
}

bool Shelf::unpack(const Item& item) {
  if (item.label.kind == Kind::kOrbits) return hold(latest_.orbits, item.label, decode_orbits(item.content));
  if (item.label.kind != Kind::kVenues) return true;
  std::optional<Venues> venues = decode_venues(item.content);
  if (venues && CANOPY_SAFEGUARD(members_are_no_anchors, true)) drop_members(*venues, keyring_);
  return hold(latest_.venues, item.label, std::move(venues));
}

// Of the item that `label` replaces.
void Shelf::keep_earlier_mark(const Label& label) {
  const auto replaced = std::ranges::find(marks_, label.kind, &Label::kind);
  const bool is_kept = replaced != marks_.end() && replaced->issued < label.issued && !is_ahead(*replaced);
  std::erase_if(earlier_marks_, [&](const Label& mark) {
    return mark.kind == label.kind &&
           (mark.issued >= label.issued || (is_kept && mark.signer == replaced->signer));
  });
  if (is_kept) earlier_marks_.push_back(*replaced);
  if (earlier_marks_.size() > kMostEarlierMarks) earlier_marks_.erase(earlier_marks_.begin());
}

void Shelf::keep_head(const Head& head) {
  if (std::ranges::count(heads_, head.label(), &Head::label) == 0) heads_.push_back(head);
  std::erase_if(heads_, [&](const Head& kept) {
    const auto is_its = [&](const Label& mark) {
      return mark.kind == kept.label().kind && mark.issued == kept.label().issued &&
             mark.signer == kept.label().signer;
    };
    return std::ranges::none_of(marks_, is_its) && std::ranges::none_of(earlier_marks_, is_its);
  });
  std::ranges::stable_sort(heads_, {}, [](const Head& kept) { return kept.label().issued; });
}

// If the kind has no place left, a revoked signer gives way, or else the one that has been silent longest.
void Shelf::mark(const Label& label) {
  const auto drop = [&](Label old) {
    std::erase_if(marks_, [&](const Label& mark) { return mark.competes_with(old); });
    std::erase_if(items_, [&](const auto& item) { return item->label.competes_with(old); });
  };
  if (label.kind != Kind::kAllClear) keep_earlier_mark(label);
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
  const Verdict verdict = take(item);
  if (is_by_date(verdict)) set_aside(item);
  return verdict;
}

Shelf::Verdict Shelf::take(Item& item) {
  if (const Verdict verdict = judge(item.head.label()); verdict != Verdict::kTaken) return verdict;
  const std::optional<Epoch> keys_end = item.head.verify(keyring_);
  item.label = item.head.label();
  if (const Verdict verdict = judge_keys(item.label, keys_end); verdict != Verdict::kTaken) return verdict;
  item.label.expires = static_cast<std::uint32_t>(std::min<Epoch>(item.label.expires, keys_end.value_or(0)));
  if (!unpack(item)) return Verdict::kUnreadable;
  for (const std::shared_ptr<const Item>& held : items_) {
    if (held->label.competes_with(item.label)) set_aside(*held);
  }
  mark(item.label);
  if (item.label.kind != Kind::kAllClear) {
    ++edition_;
    keep_head(item.head);
    if (!holds_back_) use_latest();
  }
  const auto kind_of = [](const std::shared_ptr<const Item>& held) { return held->label.kind; };
  const auto place = std::ranges::upper_bound(items_, item.label.kind, {}, kind_of);
  items_.insert(place, std::make_shared<const Item>(item));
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
  for (const Item& item : aside_) item.append_to(file);
  for (const std::shared_ptr<const Item>& item : items_) {
    if (item->label.kind != Kind::kAllClear) item->append_to(file);
  }
  return file;
}

Bytes Shelf::lasting_heads() const {
  Bytes heads;
  for (const Head& head : heads_) ByteWriter(heads).put_bytes(head.bytes());
  return heads;
}

void Shelf::recall(ByteView heads) {
  ByteReader in(heads);
  while (const std::optional<Head> head = Head::read(in)) {
    if (vouch_for(*head) != Verdict::kTaken) continue;
    if (wants(head->label())) mark(head->label());
    keep_head(*head);
  }
  set_keyring(keyring_);  // held() loses what those have replaced
}

void Shelf::append_to(Bytes& state) const {
  if (marks_.empty()) return;
  ByteWriter out(state);
  if (network_) {
    out.put(kNetworkKind);
    out.put_bytes(*network_);
  }
  for (const Label& mark : earlier_marks_) put_label(out, mark);
  for (const Label& mark : marks_) put_label(out, mark);
  out.put(static_cast<std::uint8_t>((network_ ? 1 : 0) + earlier_marks_.size() + marks_.size()));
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
    const ByteView entry = in.get_bytes(kLabelBytes);
    if (entry.front() == kNetworkKind) std::ranges::copy(entry.subspan(1), network_.emplace().begin());
    ByteReader reader(entry);
    if (const std::optional<Label> label = get_label(reader)) mark(*label);
  }
  follow_network();
  return state.first(state.size() - bytes);
}

std::string why_refused(const Shelf::Outcome& outcome) {
  const Label& label = outcome.label;
  switch (outcome.verdict) {
    case Shelf::Verdict::kOlder:
      return "it was issued at " + gnss::utc_text({label.issued, 0}) +
             ", and this device has had a later one";
    case Shelf::Verdict::kAhead:
      return "its time of issue, " + gnss::utc_text({label.issued, 0}) +
             ", has yet to come. Look at the signer's clock";
    case Shelf::Verdict::kEnded:
      return "a roll has ended the keys that signed it";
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
