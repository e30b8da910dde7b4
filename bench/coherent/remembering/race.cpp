#include <fmt/format.h>

#include <chrono>
#include <random>

#include "coherent/integrate.h"
#include "coherent/knob.h"
#include "device/sky.h"
#include "generator/lnav.h"
#include "generator/simulated_correlator.h"
using namespace canopy;
using namespace coherent;
namespace canopy::coherent {
extern Singles gtruth[33];
extern double gcoh, gcohn, gpred;
}  // namespace canopy::coherent
int main() {
  const int N = KNOB("N", 48), M = KNOB("M", 17), E = KNOB("E", 60);
  world::World w(
      world::parse_scenario(fmt::format("seed={:.0f}\nduration_s=400\n[[venue]]\nname='a'\ndevices=60\ncn0_"
                                        "dbhz=[{},{}]\nwalking={}\nchurn_per_min=0\n",
                                        KNOB("SEED", 5), KNOB("CN", 5), KNOB("CN", 5) + 5, KNOB("W", 0))));
  std::vector<generator::SimulatedCorrelator> cs;
  for (int i = 1; i <= 60; i++) cs.emplace_back(w, i);
  std::mt19937 rng(1);
  std::normal_distribution<double> g;
  std::vector<Tuner> tun(60);
  std::vector<Offset> off(60);
  double fe = 0, fs = 0, fn = 0;
  std::vector<Pool> pools(60);
  std::vector<int> still(60);
  std::vector<std::array<double, 33>> drift(60);
  for (auto& a : drift)
    for (auto& x : a) x = g(rng) * 0.007;
  struct H {
    double p = 0, n = 0;
  };
  std::vector<std::array<H, 33>> hist(60), hist0(60);
  double sig[2][33] = {}, var[2][33] = {}, cal[2] = {}, caln = 0, pw[2] = {}, cpu = 0, lk = 0, gn = 0, q = 0,
         qn = 0, z2[2] = {}, rej = 0;
  for (int e = 0; e < E; e++) {
    std::vector<std::vector<Series>> own(60), own0(60);
    std::vector<Sheet> sheets(60);
    auto level = [&](std::array<H, 33>& h, std::vector<Series>& ss, double looks) {
      std::vector<double> p;
      for (auto& s : ss) p.push_back(h[s.prn].p);
      std::ranges::sort(p);
      double t = std::max(p[(p.size() - 1) / 2], 0.08);
      for (auto& s : ss) {
        double sp = square(.7 * t) * h[s.prn].n, tr = sp / (sp + (1 + 2 * t) / looks);
        s.level = std::max(t + tr * (h[s.prn].p - t), .3 * t);
      }
    };
    for (int prn = 1; prn < 33; prn++) {
      std::int64_t b0 = (w.first_epoch() + 20 + e) * 50 + kFirstBit;
      auto s0 = generator::lnav_subframe(w.flown_navigation(), prn, b0 / 300),
           s1 = generator::lnav_subframe(w.flown_navigation(), prn, b0 / 300 + 1);
      for (int k = 0; k < kBits; k++) {
        int x = b0 % 300 + k;
        gtruth[prn][k] = (x < 300 ? s0[x] : s1[x - 300]) ? -1 : 1;
      }
    }
    double fc = g(rng) * KNOB("FC", 1);
    for (int i = 0; i < 60; i++) {
      auto& d = w.device(i + 1);
      double t = 20 + e + device::kMiddleS;
      device::Reference r{w.first_epoch() + 20 + e, d.oscillator().local_ns(t),
                          (d.oscillator().bias_s(t - .57) - d.oscillator().bias_s(t - 1.43)) / .86 +
                              (fc + g(rng) * KNOB("FE", 1)) / 1575.42e6,
                          d.ecef(t), d.motion(t - 0.4).velocity.head<2>()};
      r.velocity_m_s += Vec2(g(rng), g(rng)) * (0.03 + 0.12 * r.velocity_m_s.norm());
      off[i] = tun[i].begin(e, -r.clock_rate * 1575.42e6);
      if (KNOB("NOTUNE", 0)) off[i] = {0, KNOB("NOTUNE", 0)};
      if (e >= 20) {
        fe += square(off[i].hz +
                     ((d.oscillator().bias_s(t + .16) - d.oscillator().bias_s(t - .4)) / .56 - r.clock_rate) *
                         1575.42e6);
        fs += square(off[i].sigma_hz);
        fn++;
      }
      auto sky = device::sky_at(w.flown_navigation(), r);
      for (auto& s : sky) {
        Series se{s.prn};
        for (auto& b : device::bit_blocks(s, r, 0, KNOB("END", 0.87))) {
          cs[i].set_now(hal::time_of_sample(b.replica.first_sample) + 30000000);
          hal::BlockGrid gr;
          cs[i].correlate({&b.replica, 1}, {&gr, 1});
          Block bl{b.bit, 1};
          for (int qq = 0; qq < 4; qq++)
            for (int k = 0; k < 9; k++) bl.taps[k] += gr.cells[qq][k] * .5f;
          se.blocks.push_back(bl);
        }
        own[i].push_back(se);
      }
      own0[i] = own[i];
      level(hist0[i], own0[i], 43);
      level(hist[i], own[i], KNOB("HL", 100));
      unturn(off[i].hz, own[i]);
      auto sh = make_sheet(own[i], off[i].sigma_hz);
      still[i] = d.motion(t).velocity.norm() > 0.1 || KNOB("NOMEM", 0) ? 0 : still[i] + 1;
      sh.still_s = still[i];
      for (size_t s = 0; s < sky.size(); s++) {
        double cyc = (sky[s].pseudorange_m) / gnss::kWavelengthM + drift[i][sky[s].prn] * e;
        sh.rows[s].prompts *= std::complex<float>(std::polar(1.0, 2 * kPi * (cyc - floor(cyc))));
      }
      sheets[i] = *decode_sheet(encode_sheet(sh));
    }
    for (int i = 0; i < 60; i++) {
      std::map<DeviceId, Sheet> got;
      for (int j = 1; j <= M * 2.5; j++)
        if ((j + e) % 5 < 2 && rng() % 100 < KNOB("ARR", 92)) got[(i + j) % 60] = sheets[(i + j) % 60];
      std::vector<int> prns;
      for (auto& s : own[i]) prns.push_back(s.prn);
      auto t0 = clock();
      auto pooled = pools[i].read_bits(e, got, prns);
      for (int prn : prns) {
        Pairs tr = Pairs::Zero();
        std::array<float, kBits> b;
        std::int64_t b0 = (w.first_epoch() + 20 + e) * 50 + kFirstBit;
        if (i % 8 > 0 && !KNOB("GENIE", 0)) continue;
        auto s0 = generator::lnav_subframe(w.flown_navigation(), prn, b0 / 300),
             s1 = generator::lnav_subframe(w.flown_navigation(), prn, b0 / 300 + 1);
        for (int k = 0; k < kBits; k++) {
          int x = b0 % 300 + k;
          b[k] = (x < 300 ? s0[x] : s1[x - 300]) ? -1 : 1;
        }
        for (int d = 0; d < kBits; d++)
          for (int k = 0; k + d < kBits; k++) tr(k, d) = b[k] * b[k + d];
        if (KNOB("GENIE", 0)) pooled.insert_or_assign(prn, Bits(tr));
        if (e >= 20 && pooled.count(prn)) {
          q += (pooled.at(prn).products * tr).col(8).sum() / (kBits - 8);
          qn++;
        }
      }
      auto ii = integrate(own[i], off[i].sigma_hz, pooled);
      auto p1 = ii.powers;
      tun[i].correct(ii.offset);
      cpu += clock() - t0;
      auto p0 = integrate(own0[i], 1, {}).powers;
      for (size_t s = 0; s < p1.size(); s++)
        for (int m = 0; m < 2; m++) {
          auto& p = m ? p1[s] : p0[s];
          auto& se = m ? own[i][s] : own0[i][s];
          auto& h = (m ? hist : hist0)[i][se.prn];
          h.n = std::min(h.n + 1, KNOB("MEM", 6));
          h.p += (p.taps[4] - h.p) / h.n;
          if (e < 20) continue;
          double wt = se.level * p.looks / (1 + p.gain * se.level), d = p.taps[5] - p.taps[3];
          sig[m][se.prn] += wt * p.taps[4];
          var[m][se.prn] += square(wt * d);
          cal[m] += d * d * p.looks / (1 + p.gain * std::max(p.taps[4], 0.f));
          pw[m] += p.taps[4];
          z2[m] += square(p.taps[0]) * p.looks;
          if (m) {
            caln++;
            lk += p.looks;
            gn += p.gain;
          }
        }
    }
  }
  double inf[2] = {};
  for (int m = 0; m < 2; m++)
    for (int p = 1; p < 33; p++)
      if (var[m][p] > 0) inf[m] += square(sig[m][p]) / var[m][p];
  fmt::print("coh {:.2f} known {:.2f} ", gcoh / gcohn, gcohn / gpred);
  fmt::print("fe {:.2f}/{:.2f} ", sqrt(fe / fn), sqrt(fs / fn));
  fmt::print(
      "info x{:.2f} err ratio {:.3f} (with N/59: {:.3f}) q8 {:.2f} power {:.3f}/{:.3f} cal {:.2f}/{:.2f} z2 "
      "{:.2f}/{:.2f} looks {:.0f} gain {:.1f} cpu {:.2f} ms\n",
      inf[1] / inf[0], std::sqrt(inf[0] / inf[1]), std::sqrt(inf[0] / inf[1] * 59 / N), q / qn, pw[1] / caln,
      pw[0] / caln, cal[1] / caln, cal[0] / caln, z2[1] / caln, z2[0] / caln, lk / caln, gn / caln,
      cpu / 1e3 / 60 / E);
}
