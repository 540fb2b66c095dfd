package dev.novara.bench.report;

import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.function.DoubleFunction;
import java.util.stream.DoubleStream;

/** Draws up to three series as inline SVG. Its labels must not need HTML escaping. */
final class LineChart {
  private static final int WIDTH = 1000;
  private static final int HEIGHT = 240;
  private static final int LEFT = 70;
  private static final int RIGHT = WIDTH - 50;
  private static final int TOP = 12;
  private static final int BOTTOM = HEIGHT - 24;
  private static final int LABEL_HEIGHT = 14;
  private static final int MAX_TICK_COUNT = 7;

  /** An axis from {@code minimum} to {@code maximum}, with a label at each tick. */
  record Axis(
      double minimum,
      double maximum,
      boolean isLogarithmic,
      List<Double> ticks,
      DoubleFunction<String> labeler) {
    /** Returns an axis from 0 whose ticks are 1, 2 or 5 times a power of ten, at least 1. */
    static Axis createLinear(double maximum, DoubleFunction<String> labeler) {
      double end = Math.max(maximum, 1);
      double power = Math.max(1, Math.pow(10, Math.floor(Math.log10(end / MAX_TICK_COUNT))));
      double step =
          DoubleStream.of(1, 2, 5, 10)
              .map(factor -> factor * power)
              .filter(size -> end / size <= MAX_TICK_COUNT)
              .findFirst()
              .orElseThrow();
      return new Axis(
          0,
          end,
          false,
          DoubleStream.iterate(0, tick -> tick <= end, tick -> tick + step).boxed().toList(),
          labeler);
    }

    /** Returns an axis over the whole decades that hold the positive {@code values}. */
    static Axis createLogarithmic(DoubleStream values, DoubleFunction<String> labeler) {
      DoubleSummaryStatistics range = values.filter(value -> value > 0).summaryStatistics();
      double start = Math.pow(10, Math.floor(Math.log10(range.getMin())));
      double end = Math.max(10 * start, Math.pow(10, Math.ceil(Math.log10(range.getMax()))));
      return new Axis(
          start,
          end,
          true,
          DoubleStream.iterate(start, tick -> tick <= end, tick -> tick * 10).boxed().toList(),
          labeler);
    }

    private double computeFraction(double value) {
      double fraction =
          isLogarithmic
              ? Math.log(value / minimum) / Math.log(maximum / minimum)
              : (value - minimum) / (maximum - minimum);
      return Math.clamp(fraction, 0, 1);
    }
  }

  private final Axis xAxis;
  private final Axis yAxis;
  private final StringBuilder elements = new StringBuilder();
  private final List<String> legendEntries = new ArrayList<>();
  private int markerCount;

  LineChart(Axis xAxis, Axis yAxis) {
    this.xAxis = xAxis;
    this.yAxis = yAxis;
    for (double tick : yAxis.ticks()) {
      appendHorizontalLine("grid", tick);
      appendElement(
          "<text x='%d' y='%.1f' text-anchor='end'>%s</text>",
          LEFT - 8, getY(tick) + 4, yAxis.labeler().apply(tick));
    }
    for (double tick : xAxis.ticks()) {
      appendElement(
          "<line class='grid' x1='%1$.1f' x2='%1$.1f' y1='%2$d' y2='%3$d'/>",
          getX(tick), TOP, BOTTOM);
      appendElement(
          "<text x='%.1f' y='%d' text-anchor='middle'>%s</text>",
          getX(tick), HEIGHT - 6, xAxis.labeler().apply(tick));
    }
  }

  /** Adds a line. On a logarithmic axis it breaks at each 0, which represents no value. */
  LineChart addSeries(String name, double[] xValues, double[] yValues) {
    String className = "series" + legendEntries.size();
    legendEntries.add("<span class='" + className + "'>" + name + "</span>");
    elements.append("<path class='").append(className).append("' d='");
    boolean isDrawing = false;
    for (int index = 0; index < xValues.length; index++) {
      boolean hasValue = yValues[index] > 0 || !yAxis.isLogarithmic();
      if (hasValue) {
        // The segment of length 0 makes an isolated point visible.
        appendElement(
            isDrawing ? "L%.1f %.1f" : "M%.1f %.1fh0", getX(xValues[index]), getY(yValues[index]));
      }
      isDrawing = hasValue;
    }
    elements.append("'/>");
    return this;
  }

  LineChart addBound(String label, double value) {
    appendHorizontalLine("bound", value);
    appendElement("<text x='%d' y='%.1f'>%s</text>", RIGHT + 4, getY(value) + 4, label);
    return this;
  }

  /** Shades the interval from {@code start} to {@code end} of the x axis. */
  void addMarker(String label, double start, double end) {
    double x = getX(start);
    boolean isOnRight = x > (double) WIDTH * 3 / 4;
    appendElement(
        "<rect x='%.1f' y='%d' width='%.1f' height='%d'/>",
        x, TOP, Math.max(2, getX(end) - x), BOTTOM - TOP);
    appendElement(
        "<text class='marker' x='%.1f' y='%d' text-anchor='%s'>%s</text>",
        isOnRight ? x - 3 : x + 3,
        TOP + LABEL_HEIGHT * (1 + markerCount++ % 4),
        isOnRight ? "end" : "start",
        label);
  }

  String renderChart(String title) {
    return "<h2>%s</h2><p class='legend'>%s</p><svg viewBox='0 0 %d %d' role='img' aria-label='%s'>%s</svg>\n"
        .formatted(title, String.join("", legendEntries), WIDTH, HEIGHT, title, elements);
  }

  private void appendHorizontalLine(String className, double value) {
    appendElement(
        "<line class='%1$s' x1='%2$d' x2='%3$d' y1='%4$.1f' y2='%4$.1f'/>",
        className, LEFT, RIGHT, getY(value));
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private void appendElement(String format, Object... arguments) {
    elements.append(String.format(Locale.ROOT, format, arguments));
  }

  private double getX(double value) {
    return LEFT + xAxis.computeFraction(value) * (RIGHT - LEFT);
  }

  private double getY(double value) {
    return BOTTOM - yAxis.computeFraction(value) * (BOTTOM - TOP);
  }
}
