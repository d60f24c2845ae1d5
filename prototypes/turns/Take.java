import java.lang.reflect.*; import java.util.*;
public class Take { public static void main(String[] a) throws Exception {
 org.trixel.piece.simd.VectorModule.isUsable(); var mx=(com.sun.management.ThreadMXBean) java.lang.management.ManagementFactory.getThreadMXBean();
 Map<String,Runnable> t=new LinkedHashMap<>();
 for (String k: "Word Register Total Limb Sweep".split(" ")) { Class<?> s=Class.forName("org.trixel.compute.rows.loops."+k+"Loops"); var c=Class.forName("org.trixel.compute.rows.loops.Vector"+k+"Loops").getDeclaredConstructor(); c.setAccessible(true); var m=s.getDeclaredMethod("warmUpTask",s); m.setAccessible(true); t.put(k,(Runnable)m.invoke(null,c.newInstance())); }
 long t0=System.nanoTime();
 while(!t.isEmpty() && System.nanoTime()-t0<14e9) { for (var e: List.copyOf(t.keySet())) { Runnable r=t.get(e); long b=mx.getCurrentThreadAllocatedBytes(); for(int i=0;i<20;i++) r.run(); if (mx.getCurrentThreadAllocatedBytes()==b) { t.remove(e); System.out.printf("%s %.1f s%n",e,(System.nanoTime()-t0)/1e9);} } }
 System.out.println("left "+t.keySet());
 if (!t.isEmpty()) try (var rs=new jdk.jfr.consumer.RecordingStream()) { Map<String,Integer> n=new TreeMap<>(); rs.enable("jdk.ObjectAllocationSample").with("throttle","2000/s").withStackTrace(); rs.onEvent(e->{ for (var f: e.getStackTrace().getFrames()) if (f.getMethod().getType().getName().contains("loops.Vector")) { n.merge(f.getMethod().getName()+":"+f.getLineNumber(),1,Integer::sum); break; } }); rs.startAsync(); long u=System.nanoTime(); while(System.nanoTime()-u<2e9) t.values().forEach(Runnable::run); rs.stop(); System.out.println(n);} 
 System.exit(0); } }
