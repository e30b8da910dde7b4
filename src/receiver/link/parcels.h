// The link's port for parcels, and their part of its budget.
#pragma once

#include <utility>

#include "link/bulk.h"
#include "link/guest_desk.h"
#include "link/parcel_port.h"

namespace canopy::link {

class Parcels final : public ParcelPort {
 public:
  Parcels(Endpoint& endpoint, Bulk& bulk, SharedChannel& channel, const GuestDesk& desk)
      : end_(endpoint), bulk_(bulk), channel_(channel), desk_(desk) {}

  void hear_bulk(ByteView datagram, const LinkTime& now);
  // Call at the end of every poll. `peers_load` is what messages take, in bytes a second.
  void update(const LinkTime& now, std::span<const DeviceId> peers, int rangings_per_second, int peers_load);
  // The bytes a second that are set aside, both directions together.
  int load() const;
  // What guests send beyond the budget's account, in bytes a second.
  void set_guests_surplus(int bytes_s) { guests_surplus_ = bytes_s; }

  std::vector<Parcel> take() override { return std::exchange(arrived_, {}); }
  std::span<const DeviceId> partners() const override { return partners_; }
  bool is_neighbour(DeviceId id) const override;
  double pace() const override { return pace_; }
  void set_aside(double share) override { share_ = share; }
  int wire_bytes(std::size_t body_bytes) const override;
  int room(Account account) override;
  void charge_arrival(Account account, int bytes) override;
  void charge_missing(int bytes) override { end_.budget.charge(now_.local, bytes); }
  bool send(Account account, DeviceId to, ByteView body) override;

 private:
  int rate() const;
  ByteMeter<64>& meter(Account account) { return meters_[static_cast<std::size_t>(account)]; }

  Endpoint& end_;
  Bulk& bulk_;
  SharedChannel& channel_;
  const GuestDesk& desk_;
  LinkTime now_;
  std::vector<Parcel> arrived_;
  std::vector<DeviceId> partners_;
  double pace_ = 0;
  double share_ = 0;
  int spare_bytes_s_ = 0;
  int guests_surplus_ = 0;
  ByteMeter<96> uncharged_;
  LocalNs air_free_at_ = kLongAgo;  // when their share of a shared channel has paid for those that were sent
  std::array<ByteMeter<64>, 2> meters_;
};

}  // namespace canopy::link
