#include "run/bulletin_forgery.h"

#include "bulletin/server.h"
#include "run/keys.h"

namespace canopy::run {

using bulletin::Kind;
using world::Relaying;

const std::vector<bulletin::Item>& BulletinForgery::first_edition() {
  if (first_edition_.empty()) first_edition_ = bulletin::split_items(Bulletins(world_).at(0));
  return first_edition_;
}

// The newest list of venues, under the operator's signer's id or its own. A device that took it would name a
// floor that the checker does not know.
bulletin::Opening BulletinForgery::counterfeit(double time_s) {
  link::SigningKey key = signing_key(world_, link::Role::kBulletin);
  key.identities = {{0, link::identity_of(device_key(world_, id_).secret, 0)}};
  if (notes_ % 3 == 0) key.id = id_;
  const gnss::Geodetic centre = world_.device(id_).site_at(time_s).centre;
  const Bytes content =
      bulletin::encode_venues({{"x", centre, bulletin::kMostRadiusM, {{"x", centre.height_m}}}});
  const auto issued = static_cast<std::uint32_t>(world_.gps_time(time_s).seconds + 1);
  return opening_of(
      bulletin::split_items(sign_item(Kind::kVenues, issued, link::kNever, content, key)).front(),
      bulletin::kAllParts);
}

Bytes BulletinForgery::forge(Relaying relaying, const Bytes& honest, double time_s) {
  std::optional<bulletin::Note> note = bulletin::read_note(honest);
  if (!note) return honest;
  const world::Key dice = world_.key("forged note").with(id_).with(++notes_);
  auto* const stock = std::get_if<bulletin::Stock>(&*note);
  auto* const piece = std::get_if<bulletin::Piece>(&*note);
  const auto* const opening = std::get_if<bulletin::Opening>(&*note);
  // It still offers everything and sends bare heads, so that its peers go on asking it.
  if (relaying == Relaying::kWithheld && piece != nullptr) return {};
  if (relaying == Relaying::kWithheld && opening != nullptr)
    return write_note(bulletin::Opening{opening->head});
  if (relaying == Relaying::kDamaged && (piece != nullptr || opening != nullptr)) {
    Bytes damaged = honest;
    damaged[dice.bits() % damaged.size()] ^= 1U << dice.with(1).bits() % 8;
    return damaged;
  }
  if (relaying == Relaying::kForged && (opening != nullptr || (stock != nullptr && dice.chance(0.5))))
    return write_note(counterfeit(time_s));
  if (relaying == Relaying::kForged && stock != nullptr) {
    for (bulletin::Lot& lot : stock->lots) lot.label.issued += notes_;
  }
  if (relaying == Relaying::kReplayed) {
    const bulletin::Item& old = first_edition()[dice.bits() % first_edition().size()];
    if (opening != nullptr || (stock != nullptr && dice.with(1).chance(0.5)))
      return write_note(opening_of(old, bulletin::kAllParts));
    if (stock != nullptr) stock->lots = {{old.label, bulletin::kAllParts}};
    if (piece != nullptr) {
      piece->held.label = old.label;
      piece->bytes.assign(old.piece(piece->index).begin(), old.piece(piece->index).end());
    }
  }
  return write_note(*note);
}

}  // namespace canopy::run
