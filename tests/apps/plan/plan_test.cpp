#include "plan/plan.h"

#include <gmock/gmock.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <set>

#include "integrity/threats.h"
#include "plan/advice.h"
#include "plan/anchor_need.h"
#include "plan/page.h"
#include "plan/tables.h"
#include "support/scratch.h"

namespace canopy::plan {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

world::Scenario changed(const std::string& set) {
  return world::parse_scenario(
      "[[venue]]\n[[venue]]\nname = 'b.1'\n[[event]]\nkind = 'fade'\ndb = 3\n[[event]]", "s.toml",
      std::vector{world::parse_changes(set).back()});
}

TEST(Changes, ReachAnyKey) {
  EXPECT_EQ(changed("duration_s=5,7").duration_s, 7);
  EXPECT_EQ(changed("link.loss=0.1").link.loss, 0.1);
  EXPECT_EQ(changed("venue.devices=9").venues[1].devices.low, 9);
  EXPECT_EQ(changed("venue.central.cn0_dbhz=[1,2],[3,4]").venues[0].cn0_dbhz.high, 4);
  EXPECT_EQ(changed("venue.b.1.floors=7").venues[1].floors, 7);
  EXPECT_EQ(changed("venue.b.1.floors=7").venues[0].floors, 2);
  EXPECT_EQ(changed("venue.navigation.sigma_m=5").venues[0].navigation.sigma_m, 5);
  EXPECT_EQ(changed("venue.b.1.navigation.sigma_m=5").venues[1].navigation.sigma_m, 5);
  EXPECT_EQ(changed("venue.b.1.navigation.sigma_m=5").venues[0].navigation.sigma_m, 0);
  EXPECT_EQ(changed("event.fade.db=8").events[0].db, 8);
  EXPECT_EQ(changed("systems=['G'],['G','E']").sample_rate_hz, 4096000);
}

TEST(Changes, KeepEveryDigit) {
  EXPECT_EQ(changed("origin.lon_deg=8.812345678").origin.lon_deg, 8.812345678);
  EXPECT_EQ(changed("venue.cn0_dbhz=[1.0,2.123456789]").venues[0].cn0_dbhz.high, 2.123456789);
  EXPECT_EQ(world::parse_changes("link.loss=0.1").front().value, "0.1");
}

TEST(Changes, SayWhatIsWrong) {
  for (const auto& [set, says] :
       std::map<std::string, std::string>{{"venue.devices", "not of the form"},
                                          {"venue.devices=", "not of the form"},
                                          {"venue.name=hall", "text in quotes"},
                                          {"venue.mall.devices=3", "has no venue.mall"},
                                          {"venue.people=3", "as changed: unknown key 'venue.people'"},
                                          {"lnk.loss=0", "unknown key 'lnk'"},
                                          {"link.loss=2", "as changed: 'link.loss' is 2"}}) {
    EXPECT_THAT([&set = set] { changed(set); }, ::testing::ThrowsMessage<InputError>(HasSubstr(says))) << set;
  }
}

TEST(Skies, SixteenHaveTheirOwnCitiesAndHoursInBothHemispheres) {
  std::set<double> latitudes_deg;
  std::set<std::int64_t> starts;
  for (int number = 5; number < 5 + kUsualSkies; ++number) {
    const world::Scenario scenario = under_sky({}, number, false);
    EXPECT_EQ(scenario.seed, number);
    latitudes_deg.insert(scenario.origin.lat_deg);
    starts.insert(scenario.start_unix_s % 86400);
  }
  EXPECT_EQ(latitudes_deg.size(), kUsualSkies);
  EXPECT_EQ(starts.size(), kUsualSkies);
  EXPECT_LT(*latitudes_deg.begin(), -50);
  EXPECT_GT(*latitudes_deg.rbegin(), 59);
  EXPECT_EQ(under_sky({}, 1, true).origin.lat_deg, world::Scenario{}.origin.lat_deg);
}

TEST(OverSkies, RatesAreTheMeanAndTheRestTheMedian) {
  const std::vector<Figures> skies{
      {{{"good_fix_rate", 1}, {"error_p95_m", 4}, {"fixes", 10}}, {}},
      {{{"good_fix_rate", 1}, {"error_p95_m", 6}, {"fixes", 10}}, {}},
      {{{"good_fix_rate", 0.1}, {"error_p95_m", check::kInfinity}, {"fixes", 1}}, {{"dark", 0.9}}}};
  const Figures all = over_skies(skies);
  EXPECT_DOUBLE_EQ(all["good_fix_rate"], 0.7);
  EXPECT_EQ(all["worst_good_fix_rate"], 0.1);
  EXPECT_EQ(all["error_p95_m"], 6);
  EXPECT_EQ(all["fixes"], 21);
  EXPECT_EQ(main_limits(all), "dark (30.0%)");
}

TEST(Advice, ExplainsEveryHypothesisWithARemedy) {
  for (const integrity::ThreatRow& threat : integrity::kThreats)
    EXPECT_THAT(explain("bound over 75 m: " + std::string(threat.name), {}), HasSubstr(". Try "))
        << threat.name;
  EXPECT_THAT(explain("error over 15 m", {}), HasSubstr("more devices"));
  EXPECT_THAT(explain("no fix: samples_lost", {}), HasSubstr("the front end lost samples"));
}

TEST(Advice, OffersOnlyWhatTheScenarioLacks) {
  const char* const sample = "bound over 75 m: unlucky_sample";
  EXPECT_THAT(explain(sample, changed("link.multicast=false")), HasSubstr("multicast"));
  EXPECT_THAT(explain(sample, changed("link.multicast=true")), Not(HasSubstr("multicast")));
  EXPECT_THAT(explain("no fix: silent", changed("ranging.timestamps=false")), HasSubstr("timestamps"));
  EXPECT_THAT(explain("no fix: silent", {}), Not(HasSubstr("timestamps")));
  EXPECT_THAT(explain("no fix: no_geometry", changed("ranging.range_m=30")), HasSubstr("reaches further"));
  EXPECT_THAT(explain("no fix: no_geometry", changed("link.range_m=30")), Not(HasSubstr("reaches further")));
}

// A hall and its guests with 0, 3, 12 and 255 anchors.
std::vector<Case> ladder_of_anchors() {
  std::vector<Case> cases;
  for (const auto& [anchors, hall, guests] :
       {std::tuple(0, 1.0, 0.0), {3, 0.0, 0.1}, {12, 1.0, 0.5}, {255, 0.6, 0.25}}) {
    const FiguresByVenue figures{
        {"hall", {{{"good_fix_rate", hall}}, {{"bound over 75 m: anchors", 1 - hall}}}},
        {kGuests, {{{"good_fix_rate", guests}}, {{"bound over 75 m: ride", 1 - guests}}}}};
    const std::string set = "venue.anchors=" + std::to_string(anchors);
    cases.push_back({"site", set, {"hall", kGuests}, {Sky{1, figures, {}, {}}}, changed(set)});
  }
  return cases;
}

TEST(Advice, SaysNothingThatThePlansFiguresRefute) {
  Request request;
  request.anchors_for = 0.85;
  const std::vector<std::string> lines = advice_lines(request, ladder_of_anchors());
  EXPECT_THAT(lines, ::testing::Contains(HasSubstr("It falls short again with 3, 255.")));
  EXPECT_THAT(lines, ::testing::Contains(HasSubstr("its best is 50.0% good fixes, with 12 anchors")));
  for (const char* refuted : {"only narrow", "more anchors", "stronger signal"})
    EXPECT_THAT(lines, ::testing::Each(Not(HasSubstr(refuted))));
}

TEST(Plan, WithoutAFixIsNotCalledSound) {
  std::vector<Case> cases = ladder_of_anchors();
  EXPECT_THAT(verdict_line(cases), HasSubstr("no bound was checked"));
  cases[0].skies[0].pooled[""].values = {{"fixes", 9}, {"violations", 0}};
  EXPECT_EQ(verdict_line(cases), "No promise was broken.");
  cases[0].skies[0].pooled[""].values.insert({{"uncovered_fixes", 9}, {"uncovered_violations", 4}});
  EXPECT_THAT(verdict_line(cases), ::testing::AllOf(HasSubstr("No fix was inside"), HasSubstr("4 of 9")));
}

TEST(Plan, GivesEachVenueAndValueItsFiguresBesideSolo) {
  const testing::Scratch scratch;
  std::ofstream(scratch / "site.toml")
      << "duration_s = 36\n[[venue]]\nname = '<street>'\ndevices = 1\nchurn_per_min = 0\n"
         "[[venue]]\nname = 'tunnel'\ndevices = 1\neast_m = 5000\ncn0_dbhz = -20\nchurn_per_min = 0\n";
  Request request;
  request.scenarios = {scratch / "site.toml"};
  request.sets = {"venue.<street>.cn0_dbhz=-20,45"};
  request.skies = request.jobs = 2;
  request.options.signal = run::Signal::kCorrelator;
  std::size_t done = 0;
  const std::vector<Case> cases = run_plan(request, [&](std::size_t now, std::size_t) { done = now; });
  EXPECT_EQ(done, 4);

  const nlohmann::json json = nlohmann::json::parse(format_json(request, cases));
  EXPECT_EQ(json["passed"], true);
  EXPECT_EQ(json["cases"][0]["pooled"]["availability"], 0);
  EXPECT_EQ(json["cases"][1]["pooled"]["availability"], 0.5);
  EXPECT_EQ(json["cases"][1]["venues"]["<street>"]["solo"]["availability"], 1);
  EXPECT_EQ(json["cases"][1]["venues"]["tunnel"]["pooled"]["error_p50_m"], "inf");
  const nlohmann::json& street = json["cases"][1]["venues"]["<street>"]["pooled"];
  EXPECT_LT(street["wait_p90_s"], 36);
  EXPECT_NEAR(street["any_age_rate"], 1 - (street["wait_p50_s"].get<double>() - 1) / 36, 0.1);
  EXPECT_EQ(json["cases"][1]["pooled"]["infinite_waits"], 2);
  EXPECT_EQ(json["cases"][1]["pooled"]["longest_wait_s"], "inf");
  for (const auto& [column, rate] : {std::pair{"strict", "any_age_rate"}, {"sound", "sound_rate"}}) {
    double sum = json["cases"][1]["pooled"][rate];
    for (const nlohmann::json& shares : json["cases"][1]["pooled"]["lost"])
      sum += shares[column].get<double>();
    EXPECT_NEAR(sum, 1, 1e-9) << column;
  }
  EXPECT_THAT(describe(request, cases), ::testing::ContainsRegex("wait from the start: [a-z_]+ +[0-9.]+%"));
  EXPECT_THAT(describe(request, cases), ::testing::ContainsRegex("venue tunnel, pooled +0.00%"));
  EXPECT_THAT(describe(request, cases), ::testing::AllOf(HasSubstr("no fix: "), HasSubstr("Try more devices"),
                                                         HasSubstr("handsets lack")));
  EXPECT_THAT(
      format_page(request, cases),
      ::testing::AllOf(HasSubstr("<circle"), HasSubstr("&#60;street&#62;"), Not(HasSubstr("<street>"))));
}

TEST(Plan, CountsTheAnchorsThatEachVenueNeeds) {
  const testing::Scratch scratch;
  std::ofstream(scratch / "site.toml") << R"(
      duration_s = 30
      venue = [{name = "street", devices = 1, cn0_dbhz = 40, churn_per_min = 0},
               {name = "hall", devices = 1, cn0_dbhz = 40, churn_per_min = 0, radius_m = 15, east_m = 5000},
               {name = "vault", devices = 1, cn0_dbhz = -20, churn_per_min = 0, east_m = 10000}]
      event = [{kind = "fade", venue = "hall", at_s = 11, for_s = 6, db = 99}])";
  Request request;
  request.scenarios = {scratch / "site.toml"};
  request.skies = 1;
  request.solo = false;
  request.options.signal = run::Signal::kCorrelator;
  request.span = {23};
  request.anchors_for = 0.7;
  const auto quietly = [](std::size_t, std::size_t) {};
  const std::vector<Case> cases = run_with_more_anchors(request, quietly);
  EXPECT_EQ(cases.size(), 2);
  EXPECT_THAT(describe(request, cases),
              ::testing::AllOf(HasSubstr("street, needs no anchors"), HasSubstr("hall, needs 3 anchors"),
                               HasSubstr("vault, falls short")));
  EXPECT_THAT(describe(request, cases),
              ::testing::ContainsRegex("They stand evenly on its rim, and would give "
                                       "[0-9.]+% all over its floor. With a roof"));
  const nlohmann::json needs = nlohmann::json::parse(format_json(request, cases))["anchors_needed"];
  EXPECT_EQ(needs[1]["anchors"], 3);
  EXPECT_EQ(needs[0]["places"].size(), 0);
  ASSERT_EQ(needs[1]["places"].size(), 3);
  const auto place = [&](int k) {
    const nlohmann::json& at = needs[1]["places"][k];
    return gnss::to_ecef({at[0], at[1], at[2]});
  };
  EXPECT_NEAR((place(0) - place(2)).norm(), 15 * std::numbers::sqrt3, 0.1);
  EXPECT_GT(needs[1]["rate_in_other_layout"], 0.7);
  EXPECT_EQ(needs[2]["rate_with_roof"], 0);
  request.sets = {"venue.hall.anchors=4"};
  EXPECT_THROW(run_with_more_anchors(request, quietly), InputError);
}

TEST(Plan, GivesTheRatesOfJustTheAnchorsThatItAdvises) {
  const testing::Scratch scratch;
  std::ofstream(scratch / "site.toml") << R"(
      duration_s = 30
      bulletin.reach = 1
      venue = [{name = "platform", devices = 1, cn0_dbhz = 40, churn_per_min = 0, radius_m = 110, floors = 1},
               {name = "hall", devices = 1, cn0_dbhz = 40, churn_per_min = 0, radius_m = 65, floors = 1, height_m = 6}]
      event = [{kind = "fade", venue = "platform", at_s = 11, for_s = 6, db = 99}])";
  Request request;
  request.scenarios = {scratch / "site.toml"};
  request.skies = 1;
  request.solo = false;
  request.options.signal = run::Signal::kCorrelator;
  request.span = {23};
  request.anchors_for = 0.7;
  const auto quietly = [](std::size_t, std::size_t) {};
  const std::vector<AnchorNeed> needs = anchor_needs(request, run_with_more_anchors(request, quietly));
  for (const AnchorNeed& need : needs)
    request.sets.push_back("venue." + need.venue + ".anchors=" + std::to_string(need.anchors));
  const Case built = run_plan(request, quietly).at(0);
  for (const AnchorNeed& need : needs) {
    EXPECT_TRUE(need.is_met) << describe(need);
    EXPECT_EQ(built.figures(need.venue, &Sky::pooled)["good_fix_rate"], need.good_fix_rate) << describe(need);
  }
}

TEST(Plan, FollowsAVenueWhoseNameIsVaried) {
  const testing::Scratch scratch;
  std::ofstream(scratch / "site.toml")
      << "duration_s = 32\n[[venue]]\ndevices = 1\ncn0_dbhz = 45\nchurn_per_min = 0\n";
  Request request;
  request.scenarios = {scratch / "site.toml"};
  request.sets = {"venue.name='a','b'"};
  request.skies = request.jobs = 1;
  request.options.signal = run::Signal::kCorrelator;
  request.span = {25};
  const std::vector<Case> cases = run_plan(request, [](std::size_t, std::size_t) {});
  EXPECT_THAT(make_tables(request, cases).front().rows.back(), Not(::testing::Contains("-")));
  EXPECT_THAT(label(request), ::testing::AllOf(HasSubstr("counts the sum"), HasSubstr("from 25 s")));
  EXPECT_EQ(cases[0].figures("a", &Sky::pooled)["waits"], 0);
  request.sets.emplace_back("venue.name='c'");
  EXPECT_THROW(scenario_of(request, 1), InputError);
}

}  // namespace
}  // namespace canopy::plan
