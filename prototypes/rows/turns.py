"""turns.py DATA WORK SHAPES VARIANT...: each variant is JVM options. They run in turn, and each gives its median ns of processor a cell."""
import glob
import os
import re
import subprocess
import sys
import tempfile
import time
from statistics import median

data, work, shapes, *variants = sys.argv[1:]
JAVA = [os.environ["JAVA_HOME"] + "/bin/java", "-Xmx600m", "-XX:+UseSerialGC", "-XX:ActiveProcessorCount=2", "--add-modules", "jdk.incubator.vector", "-cp", os.environ.get("CLASSES", work + "/classes"),
        "-XX:CompileCommand=quiet", "-XX:CompileCommand=dontinline,Loops::*", "-XX:CompileCommand=inline,Loops::at", "-XX:CompileCommand=inline,Loops::above"]
OLD = os.environ.get("OLD")  # A built checkout, for variants that begin with "today".


def command(variant):
    if not variant.startswith("today"):
        return [*JAVA, *variant.split(), "Bench", data, work]
    return [JAVA[0], f"@{OLD}/scripts/jvm.options", "-Xmx1g", *JAVA[2:6], "-Dtrixel.vectors=always", "-cp", f"{work}/today:{glob.glob(OLD + '/.build/*/trixel.jar')[0]}", *variant.split()[1:], "Today", data]


logs = [tempfile.TemporaryFile("w+") for _ in variants]
jvms = [subprocess.Popen(command(v), stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, text=True) for v, log in zip(variants, logs)]


def said(i):
    logs[i].seek(0)
    return logs[i].read()


def run(i, shape):
    print(shape, file=jvms[i].stdin, flush=True)
    return float((jvms[i].stdout.readline() or sys.exit(variants[i] + said(i))).split()[1]) * 1e9 / (32 * 900 * 1800)


for shape in shapes.split(","):
    for i in range(len(jvms)):
        run(i, shape)
        end = time.monotonic() + float(os.environ.get("WARM", 2.5)) * (5 if variants[i].startswith("today") else 1)
        while time.monotonic() < end:
            run(i, shape)
    rounds = [[run(i, shape) for i in range(len(jvms))] for _ in range(15)]
    for i, times in enumerate(zip(*rounds)):
        bits = re.findall(r"(?:rain|temp)\S*: ([\d.]+) bits", said(i))[-1]
        print(f"{shape:7}{variants[i]:70} {median(times):.3f} ({min(times):.3f} to {max(times):.3f})  {bits} bits  load {os.getloadavg()[0]:.0f}", flush=True)
for jvm in jvms:
    jvm.stdin.close()
    jvm.wait()
